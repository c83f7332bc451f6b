# Accepting missing files reached every folder

A tester deleted one partition's original on purpose, and renamed another's. An import of the first with `--accept-missing` accepted both, so the next import of the second gave its rows twice (`operator/99`). Release 0.6.0 refused that.

**Cause.** [The fix that made all folders count](an-import-passed-over-an-original-it-could-not-see.md) widened the acceptance along with the refusal, since one method gave both lists.

| Option | Verdict |
| --- | --- |
| Accept the place's own if it has any, and otherwise all | A script that always gives the option still accepts everything. |
| Let the option take the folders to accept | It is exact, and changes the command and the clients. |
| **Accept only below the named place, as before** | Chosen. A folder that is gone can still be named, though its import then fails. One that is no longer allowed cannot, so its files go with any acceptance. |

The error says to name the folder that had the files. A path that a purge has erased may have been in any partition, so each of those can accept it.

**Test.** `MissingOriginalsTest.onlyThoseOfItsOwnFolder…`, and the script.
