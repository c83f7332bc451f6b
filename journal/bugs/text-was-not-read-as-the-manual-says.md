# Text was not read as the manual says

An outside test of the manual found these. Each was a slip in one place, and costs nothing to speak of. The tests are in `UnclearInputTest`.

| What happened | Cause and fix | Test |
| --- | --- | --- |
| `1.0` was no `long` in a lookup or a delete. | Only the readers of files knew that spelling. Conditions and keys now share it. | `aWholeNumberMayEndInAZeroFractionEverywhere` |
| `table create --guarded-text` kept the apostrophe in a name. | The guesser got only the charset. | `aGuardedHeaderNamesItsColumnWithNoApostrophe` |
| A misspelt `missing_columns=refuse` in a content type was ignored. | Uploads now refuse unknown parameters. | `noOptionOfAnUploadIsIgnored` |
| A bad byte in CSV was "at or after line 1". | The decoder reads ahead. It now leaves a mark, which the cell reports. | `aByteOfAnotherCharsetIsFoundByItsLine` |
