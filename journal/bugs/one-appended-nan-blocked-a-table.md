# One appended NaN blocked a table

A tester found that after PyIceberg appended `[1.0, NaN]`, every plan and every export of the table failed.

**Cause.** The search for hidden NaN had been extended to appended files, and a file with any quirk was refused to all readers.

**Fix.** Such a file is refused only to a plan that filters on a column that hides one. For that the quirk names all those columns, and gives way to any other quirk. Manifests list the file again, so a client that filters by them is not guarded. Files outside the store are refused as before.

**Cost.** No requests.

**Test.** `AppendedNaNTest`.
