# A partition accepted a missing file whose path was erased

**Found by** [a second reader](../runs/a-second-reading-of-the-late-fixes.md). A purge erases the values in a missing original's path, and `--accept-missing` for any partition then accepted that file. If it had only been renamed in another partition, the next import there added its rows again.

| Option | Verdict |
| --- | --- |
| Keep a digest of the folder | Whatever tells whether a file lay in `email=x/` also confirms a guess of that value. Old lists have none either. |
| Accept it only for imports of the named folder | Each new day's partition would need the option again. |
| Accept it if the neighbours hold no unknown file | A file can also have moved out of the lake. |
| **Accept it only for a folder that has all its possible places** | Chosen. It is the rule for every other missing file. |

Naming that folder as a place would import the whole lake, so the command has `--accept-missing-in FOLDER`. It also serves for a folder that is gone, whose import used to fail after the acceptance.

**Test.** `ImportedValuesTest.noPartitionAcceptsAMissingFileWhosePathIsErased`.
