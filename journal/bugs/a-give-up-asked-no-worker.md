# A file that the workers could read was given up

**Found by** an outside test of the repairs of damaged objects. Only the server was denied a prefix of the lake, and `--give-up` dropped a sound file.

**Cause.** Files that the server was denied or missed were never sent to a worker.

**Fix.** The workers examine each denied file, and each imported file that is missing from a folder. If they find the committed bytes, the request is refused.

**Cost.** One pin and one task for each such file, so the request needs a worker.

**Test.** `UnreadableObjectTest.aFileThatOnlyTheServerIsDeniedCannotBeGivenUp`.
