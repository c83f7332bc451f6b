# Accepting missing files reaches every folder

This is open (`operator/99`). A tester deleted one partition's original on purpose, and imported that partition with `--accept-missing`. An original of another partition had been renamed, and the next import of that one doubled its rows. Release 0.6.0 refused it.

**Cause.** Since [every folder's originals stop an import](an-import-passed-over-an-original-it-could-not-see.md), the option accepts them all, and `place` no longer narrows anything. The command prints only their number.

**Options, none of which was built.**

| Option | Trouble |
| --- | --- |
| Accept only below the named place | A folder that is gone, or no longer allowed, cannot be imported, so its originals would stop imports for good. |
| Accept the place's own if it has any, and otherwise all | A script that always gives the option still accepts everything. |
| Let the option take the folders to accept | It is exact, and changes the command, the Java client and the route's check of the place. |

The last looks right. Until then the manual, the command's help and the Java client say that the option holds for every folder, which is no fix.
