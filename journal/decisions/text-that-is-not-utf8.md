# Text that is not UTF-8

## The problem

Spark and Arrow let any bytes into a text column. Release 0.4.0 could not read such a value, so it refused the file, which took [a read of all text](a-take-in-reads-footers.md). A followed table has no commit to refuse.
There Spark found `Z\xFCrich` until an index existed, and then did not: it sends the literal with U+FFFD in place of the byte, and the index has the byte.

## How a row holds it

Keys were always bytes. Only rows, whose text is a Java `String`, could not hold the value.

| Option | Verdict |
| --- | --- |
| Replace the bytes, as Spark shows them | `Müller` and `Möller` become one key at the first compaction. Rejected. |
| Escape each byte as half a surrogate pair, as Python does | No new type. But every `getBytes` would turn it into `?` in silence, and users' half pairs, which we refuse, would become bytes. Rejected. |
| Bytes for all text | It breaks every user of the Java client. Rejected. |
| **A second class, `RawText`, only for such values** | Taken. Code that forgets it fails on a cast and loses nothing. Valid text is decoded as before. |

Five places needed to know it: the page reader, the key reader, the key writer, the page writer and the check of a value's class. JSON and CSV get Spark's spelling from `toString`.

## Siblings

- An Iceberg filter with U+FFFD in a literal may stand for any bad bytes, so it uses no index. Searching the prefix before that character would be quicker, but such filters are rare.
- Java's readers replace bad bytes before they compare bounds. Byte 0x80 sorts before `é`, and its replacement after. So a chunk that we write with such a value has no bounds, and we take no bound that is such a value. Spark 4.1 showed it: it missed the value `\x80` in a file that it had written itself, with and without an index, and found it once compaction had rewritten the file.
- A folder whose column is text in one file and unmarked bytes in another got `binary` if some bytes were not UTF-8. Knowing that takes a read of the column, so it is now always `string`.

## Left

JSON could not name such a value, and the Java client reads JSON. [Both can now](../bugs/flinks-join-failed-on-nested-and-raw-keys.md). A prefix finds the row, and a Parquet file of keys deletes it. An escape such as `%FC` in a folder's name is still refused, since writers disagree on what it means.

**Tests.** `RawTextTest` replaced the cases of `UnreadableValuesTest` and `InspectTest` that demanded the refusal. `ExporterTest` and the test of large pages now use a number that does not fit and a null as their bad values.
