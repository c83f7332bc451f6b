# A deletion ignored the options for its file of values

**Found by** an outside test of the clients. `delete --column C --values-from FILE --quoted-empty null` still deleted all rows with empty text. With `--format jsonl` it reported success and deleted nothing.

**Cause.** The command takes the options of input for its files of keys, and handed `ValuesFile` only the rule for apostrophes. `--charset` was lost in the same way.

**Fix.** `ValuesFile` gets the format and all the options. It refuses Parquet and Arrow by name. That costs nothing.

A test of that fix found that the file also escaped the rules for unclear CSV. An all-quoted `""`, and `1.234` beside semicolons, deleted rows that were not meant. Both are now refused as in any input, and so is a charset that the file's own mark contradicts. `csvThatCouldMeanTwoThingsIsRefused` failed before that.

**Test.** `ValuesFileTest.theOptionsOfInputApply`. The old class took no such options, so only the tester's script could be seen to fail on it.
