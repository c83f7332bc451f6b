# Routes died of their largest inputs

**Found by** an outside test of the API, and then by our own `LargestInputsTest`. That sends every route its largest bodies, alone and many at once, to a server of 256 MiB, and fails if a route has no entry.

| Input | Cause | Fix |
| --- | --- | --- |
| 80 MiB for `input/check` (`api/03`) | It had the lane of uploads, which claims nothing, but read its whole body. | It has the lane of commits. A route of uploads cannot read a whole body. |
| Parts such as `a+a+a+...` (`api/12`) | All were split before one was parsed. | A token has at most 256 pieces, and a bad one ends the splitting. |
| A lookup of 16 MiB of `ΐ` under `upper` | Text was counted twice, but that letter triples, and keys are copied. | The body of a read also claims what it takes as keys. |
| 256 uploads of 100 KB | Each one's first megabyte was free, whatever the heap. | That step follows the heap. Among very many uploads, refusals also come sooner. |
| 256 uploads of one row to a table of 4,000 columns | A file's writer takes memory for each column. | An upload claims 3 KiB for each. |
| A location with millions of names | Parsing it ended the server. Half a million took over two minutes, in a search from the end for the part that exists. | A location may have 16,384 characters, and the search starts at the root. |
| An Iceberg table of 55,000 columns | Two quadratic checks held all memory for bodies for over 40 s. | They use sets. |
| A node's introduction (by reading) | It could have 512 MiB before its caller had proved anything. | It may have 4 KiB. |

Errors also quoted megabytes of input. A message of over 32,768 characters now keeps only its two ends.

**What remains.** Messages between nodes that know each other are in no account, and the test does not send them. Nor are the schemas of open tables. Its uploads are CSV, and its plans for engines name no followed table.

**Cost.** One more pass over the body of a read. Below 2 GiB of heap, uploads begin to claim memory sooner.
