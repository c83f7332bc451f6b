# A revoked token still worked

**Found by** an outside test of the clients.

**How it showed.** Eight requests at once with a token that had been removed 3 s before were mostly accepted, and dropped tables.

**Cause.** The file was read again by whichever request won a `tryLock`. The others were given the last reading, however old.
Two siblings kept a token for good: a file that could not be read kept its entries, and a cluster's file with no valid line left kept its last ones.
So a rotation to a token with a typing slip in it never revoked the old one.

**Fix.** A request whose reading is a second old waits for a new one, and the age counts from before the read. An empty or deleted file admits nobody, and an unreadable
one gives `unavailable`. A first idea was 401 there too, but clients give up on 401, and a node that is out of file descriptors has not revoked anything.
An empty reading is not kept, so a file that is rewritten in place locks callers out only while it is empty.

**Cost.** A disk that hangs under the token file now holds requests, where they went on with the old tokens.

**Test.** `TokensTest`.
