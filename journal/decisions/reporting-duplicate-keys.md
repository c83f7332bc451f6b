# Reporting the duplicate keys of a first import

A first import into a keyed table reads only footers, so it can bring rows that share a key. The design promises that the
record-key build reports them, but at first only `index verify` did, and a user has no reason to run that. Equal keys are
neighbours in the index, so the question was who looks, and when. The options were weighed by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Count while merging | Nearly free, but a merge sees one segment, and a table of over 2³¹ rows has several. It also cannot tell a duplicate from a superseded row, and confirming hashes would delay `ready`. |
| Tasks on the workers, after `ready` | The fastest. But each task needs the list of files and vectors, and the scan competes with the next build and the first lookups. Among 30 billion 48-bit hashes about 1.6 million pairs collide (n²/2⁴⁹), and each costs two row fetches. |
| `verify` from the command line | Reads all key columns again under a pin that holds up cleanup, and HTTP users see nothing. |
| Small steps on the sequencer | Chosen. It took a part of a core there for minutes, so a large table's steps now go to a worker. |

Two facts make the steps simple. Key ranges are independent, so each step takes the newest state and needs no pin. And
duplicates come only from the import, so commits that are still in the tail can be left out; for all other files the
deletion vectors alone say which rows are dead, and no tail is needed.

The price is time. A step of a million entries every half second needs over four hours for 30 billion rows, and starts again
after a failover. The state does not remember whether a table had a first import, so every record-key index is searched.

The steps did not last at full size: see [verifying at any size](verifying-at-any-size.md).
