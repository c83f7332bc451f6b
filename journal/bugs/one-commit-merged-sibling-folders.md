# One commit merged sibling folders

**Found by** an outside test, `guesses/01`, and our own `journey/82` for two writes.

**Cause.** Files from `region=uk/` and `region=fr/` went into a keyed table with no such column, and one region's row replaced the other's. Values were compared only for imports.

**Fix.** A keyed table refuses every such level until it has a column or is named as ignored. [The decision](../decisions/paths-and-formats-are-never-guessed.md) has the options.

**Tests.** `ImportedValuesTest.aKeyedTableTakesNoFolderWithoutAColumnUntilItsOwnerIgnoresIt`, and PyIceberg's `test_files_of_a_folder_with_no_column_replace_no_row`.
