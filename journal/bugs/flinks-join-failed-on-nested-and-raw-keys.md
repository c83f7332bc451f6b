# Flink's lookup join failed on nested keys and on text that is not UTF-8

**Found by** earlier reviews, which listed both among the known issues.

**How it showed.** A job failed if its join also compared a list, a map or a row, or met a key whose bytes are not UTF-8.

**The cause.** The connector compares keys as text, and had none for these. The server also refused such bytes in a condition on text.

**The fix.** A nested key is spelt part by part, and a map in the order of its keys. Flink's own `=` is not of one mind: in our run, null and NaN equalled themselves in an array and not as a map's values, and `-0.0` differed from `0.0` in both. We take the array's rule everywhere.
The server takes any bytes for text. JSON shows all such bytes alike, so each such key gets a lookup of its own, and the index decides. If the index is not on that plain column and a row may match, the job still fails.

**The cost.** One request for each key that is not UTF-8.

**The tests** are `KeyTextsTest` and `TextThatIsNotUtf8Test`.

## Replies keep the bytes

**How it showed.** A script among the known issues joined on two keys, with an index on the first. `M�ller` with a real U+FFFD matched the Latin-1 rows of `Müller` and `Möller`. The joined rows had lost those bytes too.

**The cause.** The connector compares the other keys itself, in a JSON reply that shows all such bytes alike.

**The fix.** It asks for `application/json; exact-text=true`, in which such text is `{"base64": ...}`, as in conditions. The separate lookup for each such key went, and so did the refusal where the index could not tell.

| Option | Why not |
| --- | --- |
| Refuse a matching key that has U+FFFD | Dirty data has many real ones, whose joins are right today. |
| Read Arrow or Parquet | The connector's jar has neither reader. |
| Halves of surrogate pairs for the bytes | Our reader of JSON refuses those, with good reason. |

**The cost** is one more parameter in the HTTP API. A server of an earlier release passes it over, so the fault lasts until the servers are upgraded.

**The test** is `FlinkLookupTest.textThatIsNotUtf8KeepsItsBytesAndMatchesOnlyThose`.

## Servers of an earlier release

An outside test of the connectors ran that fix against `461ac376`. Its U+FFFD never equalled a key that is not UTF-8, so the join missed the row with no error, where it had refused before.

A reply that keeps the bytes now says so in the header `Tidemark-Exact-Text`. Without it, the connector fails if a batch has such a key and a row's key has U+FFFD. A field in the body would have changed its checksum, so that no reply could be resumed on a server of the other release.

**The cost.** Until the servers are upgraded, such a key fails the job even if the index is on its column. A key with a real U+FFFD can still match other bytes there, since refusing it would stop joins that are right. Later the connector [refused those servers](flink-matched-replaced-bytes-of-an-old-server.md).

**The test** is `IndexLookupTest`.
