# A reply that was cut in its headers counted as whole

**Found by** outside tests of the clients and of calls between servers (`engines/06`, `engines/07` and `leads/01`).

**How it showed.** The command wrote an empty file and succeeded. Python read instant 6 for 67, and gave its old rows. A commit that had landed got 400.

**The cause.** Both HTTP libraries take a closed connection for the end of the headers, and then for the end of a body with no length. Between nodes the empty body failed to decode, and that `invalid` was passed on as the request's own.

**The fix.** The Java client and `HttpTransport` accept only a reply with a length or chunks, which also covers plans, `RunningCalls` and the shared cache. Both clients believe no header before the body has begun, since a proxy may put the length first. A reply that cannot be decoded is `unavailable`.
Python still takes a body with no length, because JSON and Arrow show their own end.

**The cost.** The Java client no longer works through a proxy that strips both length and chunks.

**The test** is `CutRepliesTest`, which cuts three replies at every byte, with Python's `test_a_reply_that_is_cut_in_its_headers_is_asked_for_again`.
