# A deletion took every cell of a JSON row for a value

**Found by** an outside test of the command. `delete --column id --values-from rows.json` with `[[1001, 2], [1002, 3]]`, as pandas' `orient="values"` saves it, also deleted the ids 2 and 3.

**Cause.** For one column, arrays were flattened at any depth.

**Fix.** An inner array with more values than there are columns is refused. So is each of several arrays on lines of their own. It costs nothing.

**Test.** `UnclearInputTest.aDeletionTakesFromJsonOnlyWhatIsSurelyAValue`.
