# Values from JSON match nothing

An outside test of a new user's steps (`journey/13`) saved a lookup as `ids.jsonl`, and gave that to `delete --values-from`. The command said that the rows were gone, and they stayed.

Each line was taken for a value, braces and all. A file that ends in `.json`, `.jsonl` or `.ndjson` is now read as JSON: rows or bare values, in lines, in an array or in a read's reply. A row that lacks the column is an error, and so are such rows under another file name.

It costs one request for the index's columns. The test is `ValuesFileTest`.

**An array was missed.** An outside test of the clients gave `[{"email":...}]` in a file with no ending, as a pipe from `jq` does. It passed for one value, since only text that began with `{` was suspected. A file that is valid JSON with such values is now also refused if it begins with an array of rows, or with a line that is only `[`. Other lines in brackets stay values. That includes an array of bare values on one line, which cannot be told from a text or a tuple. The test is `ValuesFileTest.aJsonArrayUnderAnotherNameIsRefused`.

**A row that failed hid the others.** A tester of that fix left the field out of one row, as Spark writes a null. Any error made the file pass for text, so a deletion took nothing. So did a field in other letters, and an index on a function. One row that names the column is now enough for the refusal. The test is `ValuesFileTest.soAreRowsThatNameTheColumnAndDoNotAllGiveItsValue`.

What this left open [is now refused](../decisions/paths-and-formats-are-never-guessed.md).
