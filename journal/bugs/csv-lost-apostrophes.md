# Other programs' CSV lost apostrophes

A review of known bugs showed that the keys `'+4420` and `+4420` became one, because the guard against formulas was taken off every file.

| Option | Trouble |
| --- | --- |
| Never take it off by default | A scan that is written back silently gains apostrophes. |
| Always ask | Ordinary files are refused, and ours too. |
| An invisible character in the guard | It spoils values that people copy. |
| Mark the header | A stream does not know in advance whether it needs the mark. |
| **Quote every value of a guarded line** | Chosen. Parsers see the same cells, and other programs quote all lines by one rule. |

A file that fits both readings is an error that names the two options. One case can still be misread: a bare header above lines that are all fully quoted and all have such an apostrophe.
Files of 0.3.0 have no mark, and need `--guarded-text`. The tests are in `RowFilesTest`.

**Cost** (by reading, not timed). CSV that 0.3.0 wrote needs `--guarded-text`, and guarded lines have more quotes.
