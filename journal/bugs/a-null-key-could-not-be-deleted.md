# A null key could not be deleted

**Found by** an outside test of the manual's caveats (`caveats/31`).

**How it showed.** A large first import with no statistics brought a row whose key was null. Reads of it failed with the file's name, as they should, but so did a deletion by `is_null`.

**Cause.** The deletion read the column as required.

**Fix.** A deletion reads its column as optional. It costs nothing.

**Test.** `FindMatchesTest`.
