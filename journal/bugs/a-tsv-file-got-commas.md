# A file called .tsv got commas

**Found.** A tester of query engines read this in the code, and a test confirmed it.

**Cause.** Input and output shared one list of endings, and only input finds its separator.

**Fix.** Such an output name is refused unless `--format csv` is given. Writing tabs would be a new format, whose apostrophes the reader would take for another program's.

**Cost.** A script that wrote commas to a `.tsv` must add the option.

**Test.** `ImportedValuesTest.aFileCalledTsvGetsNoCommasUnasked`.
