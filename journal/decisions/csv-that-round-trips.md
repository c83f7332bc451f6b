# CSV that round-trips

CSV has no null, no types and no stated encoding, and spreadsheets run parts of it. A scan that is written back must give
the same rows, and a file from elsewhere must give the right rows or an error.

## Formulas

A postcode field that holds `=HYPERLINK(...)` runs when support staff open the export. Quotes don't stop that.

| Option | Trouble |
| --- | --- |
| Write text as it is | Unsafe by default. |
| Put an apostrophe before it | A round trip adds one each time. |
| **That, and take it off when reading** | Chosen. Text that already has apostrophes before `=` gets one more, so the two undo each other exactly. |

The price is that another program sees `'+44 20...`, and that a foreign `'=x` loses its apostrophe. `--raw-text` turns both
off, and JSON Lines and Parquet never had the problem.

## Silent misreads that we had

The tests found the first two. The others came from writing one sample again in 79 ways that people and programs save CSV.

| Input | What happened | Now |
| --- | --- | --- |
| An unclosed quote | FastCSV 4.1 read the rest of the file as one value. | 4.3 can refuse it. |
| A null row in a file of one column | It is a blank line, and was skipped as padding. | Where a row of nulls is possible, the reader asks. |
| `1, 00501` under `id, postcode` | The postcode was ` 00501`, which no lookup finds. | The header shows whether that space belongs to the separator. |
| Every value in quotes | Nulls, written as `""`, became empty text. | The reader asks. Python's `QUOTE_ALL` means null by it and PostgreSQL's `FORCE_QUOTE *` empty text, so no rule can be right. |

Dates such as `05/01/2027` and numbers such as `1,200` stay errors that name the line and the value.

## Guessing columns

Leading zeros are not enough to keep a postcode as text. A first file of `10001` and `94105` makes the column a `long`, and
next week's `00501` is then correctly read as 501. So the column's name counts too, and `table create` prints what it chose.
