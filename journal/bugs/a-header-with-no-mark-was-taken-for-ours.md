# A CSV header with no place for our mark was taken for ours

**Found by** testers of [the mark](quotes-alone-did-not-show-whose-csv-it-was.md). Another program's file lost its apostrophes if it had CRLF, quotes round every value, and a header of one name or of names that need their quotes.

**Cause.** Our own file of that shape had the same bytes, so the reader guessed for us.

**Fix.** The reader no longer guesses, and asks for an option. Our own file gets another mark, so that a list of phone numbers still reads back: its first line of values ends in a line feed alone, between lines that end in CRLF.

We had dropped mixed line endings before, because strict readers refuse them. But the mark is only in a file that has a guard in its first lines, and such a reader would take that apostrophe for text. `--raw-text` gives it the right values, with no mark.

| Other marks | Trouble |
| --- | --- |
| Quotes round the one name | That is Python's `QUOTE_ALL`. |
| A byte-order mark | Other programs write it, and Python makes it part of the name. |
| A line feed after the header | `echo` before another program's rows gives the same. |

**Cost.** Such a file needs `--guarded-text` once a tool has evened out its line endings, or if its first guard comes after the header has been sent. The reader looks up to 128 K characters ahead for the mark.

**Test.** `RowFilesTest.aHeaderWithNoPlaceForTheMarkProvesNothing`.

**No fix is possible for the CSV of 0.3.0.** Its line `1,'+4420` for the value `+4420` is byte for byte what Python writes for the value `'+4420`. Asking for an option would refuse every ordinary file with such a value. `known-bugs/files/44` shows it.
