# Quotes, spaces and charsets were misread

Outside tests of input files found three misreads, each with status 0.

- `1, "London"` kept its quotes, because the space was dropped after parsing. The header now decides before the parser is made, and FastCSV's own option handles the quotes.
- Our CSV lost leading spaces if its names had them too. Such names and values are now quoted.
- `--charset` was ignored for JSON Lines. It now applies.

The tests are in `RowFilesTest`. The lead that `import --key '"a,b"'` makes two columns was true for folders: the key travelled as a list between commas. Such names are now quoted (`ImportedValuesTest`).

**Cost** (by reading, not timed). Some values of our CSV gain quotes.
