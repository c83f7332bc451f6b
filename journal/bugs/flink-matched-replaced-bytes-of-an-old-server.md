# Flink matched the replaced bytes of an old server

**What happened.** A server before 0.5.0 gives U+FFFD for bytes that are not UTF-8. The lookup join took such a reply unless one of its own keys had such bytes, so a key with a real U+FFFD [could match another text](flinks-join-failed-on-nested-and-raw-keys.md). It was found by reading.

**Fix.** The connector no longer has to work with those servers, so it refuses every reply that lacks `Tidemark-Exact-Text`. The Java client resumes a broken reply only in the same form.

**A wrong first plan** was to delete the fallback and put nothing in its place. Against an old server, the join would then have missed rows in silence too.

**Test.** `IndexLookupTest.aServerThatMayHaveReplacedBytesIsRefused`.
