# One element of a list spoke for the others

**Found by** a review of [the guard of missing values](a-write-wiped-values-that-it-did-not-mention.md). Writing `[{"code": 1, "town": 1}, {"town": 2}]` over two whole elements wiped the second `code` with no error.

**Cause.** A field counted as stated if any element named it. That let a row with uneven elements be written twice.

**Fix.** A row has left a field out if any element has. Where the replaced row has a value in it, `LostValues` compares the two rows. Entries of maps are paired by their keys. Elements of lists are paired if they are equal, then if they differ only in such fields, and then in order if as many are left on each side. Otherwise each remaining value must live on in some element.

| Option | Why not |
| --- | --- |
| Refuse whenever the old row has a value | An uneven list could not be written twice. |
| Compare by position | It refuses an element that is put in front, and misses a wipe behind one. |
| Count the values | It misses a wipe beside a new value. |

**What went wrong first.** A tester let the list slide or grow while a status changed in each element. Positions then paired the wrong ones, and one `true` stood for all. Before positions, elements are now paired by the number of fields that they share, and the remaining values are counted.

**Cost.** One more read of the new row's column, only if the old row has a value in a field that the new elements lack. A part does not record which element left the field out, so a null that is meant is refused while another element lacks that field. The error says to name it in all of them.

**Test.** `WipedValuesTest.oneElementDoesNotSpeakForTheOthers`. Its ten wiping cases failed before.
