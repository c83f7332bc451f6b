# A server could not turn a copy down while its main store was away

**Found by** a test of the fix in [a copy of the main store](a-copy-of-the-main-store-deleted-live-files.md).

**How it showed.** The live main folder was unmounted for 10 s. A node on a copy took the data store, although a live server ran.

**Cause.** Turning a bid down needed three requests to the main store. The earlier test brought the folder back first.

**Fix.** The server repeats the owner's record with a new mark, and does not wait for the main store. It gives that store 1 s to show that the bidder is one of its own nodes.

**Cost.** A node that knows the main store by a name of its own, and cannot reach the recorded one, is refused if the store takes over 1 s to answer the server just then.

**Test.** `TenancyTest.aRunningNodeTurnsABidDownWhileItsMainStoreIsAway`.
