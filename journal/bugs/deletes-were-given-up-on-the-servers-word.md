# Deletes were given up on the server's word

**Found by** reading the fix in [a give-up asked no worker](a-give-up-asked-no-worker.md), and shown in the simulation. A vector that only the servers were denied was given up.

**Cause.** That fix covered only data files.

**Fix.** The workers read each vector, shard or key set that is to be given up (`ReadLiveness`). If one of them can, the request is refused.

**Cost.** One pin and one task for each such object.

**Test.** `UnreadableObjectTest.aVectorThatOnlyTheServerIsDeniedCannotBeGivenUp`.
