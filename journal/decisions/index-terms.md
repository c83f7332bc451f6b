# Index terms

A postcode inside a struct and a list of barcodes could not be indexed, and `sw1a1aa` found nothing. The only way round was a new column, and so a rewrite of the table.

## A field is a column with a path

| Option | Why it lost or won |
| --- | --- |
| Read the struct, pruned to one field, and pick the value out | It makes a map for each row. Two fields of one struct are also two columns with one id, and lookups join columns by id. |
| A type of its own for terms, beside `Column` | Includes, reads, fetches on workers, filters and replies all take a `Column`, and each would have needed a second form. |
| **A flat `Column` with the field's id and the path to it** | Chosen. Only `Projection` and the writer's `KeyBatchBuilder` walk the path. |

A stored leaf already has the definition levels of all around it, so a struct's field gets the very reader that a column has. On 40 million rows and three busy cores, in seconds and by turns:

| Term | First run | Later runs |
| --- | --- | --- |
| A column | 3.91 | 2.40, 2.55, 3.18 |
| A field | 2.57 | 2.33, 2.47, 2.48 |
| `upper(no_spaces(x))` | 2.53 | 2.30, 2.21, 2.47 |
| A list of 0 to 2 elements | 3.65 | 3.08, 3.08, 3.21 |

The price showed at the simulation's ninth seed. Workers send fetched rows as a Parquet file, in which such a field is a top-level column. The server read that by path, found nothing, and a hash index dropped the rows. No test on one node reached it.

## Lists

An entry stays a key and a row's ordinal, so runs, merges, erasure and `verify` did not change. Only the sorters assumed that key *n* is row *n*. They still sort by that number, and `RowOrdinals` corrects it on the way out, which costs a plain index nothing.
Numbering elements in place of rows would have needed a stored map from the one to the other for each file.

An empty list has no entry, so `is_null` means a null element. That would hide the row from an index on `depot,barcodes[]`, which plans use for `depot` alone, so there it gets a null.

Address order gives each row once for free. Index order must do so across pages:

| Option | Trouble |
| --- | --- |
| Keep the rows seen in the page token | It grows with the answer. |
| Store the neighbouring elements in each entry | It triples the keys, and is still wrong for `in`. |
| **Fetch the list, and give the row only at its first match** | Chosen. A covered lookup in that order has to fetch. |

My first version fetched a row for each batch that had one of its entries. With twenty lists of 30,000 elements among 100,000 rows, a wide range took 35 to 210 s. Keeping only a row's first entry in each window made that 2 to 5 s.

## Functions

A writer may run on Java 17, which has Unicode 13, and the nodes have 16. With `String.toUpperCase` the two would write different entries today, and not only after some future upgrade.

| Option | Trouble |
| --- | --- |
| ASCII only | `Zürich` would not find `ZÜRICH`. |
| ICU4J | It is a large library for every writer, an engine may bring its own release, and it could never be updated. |
| **Two tables of 10 kB, taken from Java 25 and held to it by a test** | Chosen. The index stores `UPPER_16`. |

Each character is replaced by itself, in its UTF-8 bytes. So other bytes pass unchanged, a dictionary is mapped once, and a prefix stays a prefix. Unicode's final sigma depends on its neighbours and would break the last, so `lower` makes every sigma `σ`.

I first marked the enum with `@Since(4)`, but levels are read from its constants. A table at level 3 then took an index that an old node could not replay. A test of that refusal found it.

## Old writers

A writer of 0.4.0 ignores paths and functions, and sees a plain index. Such an index has a section number of its own in a sidecar, as a covering one has, so those entries are never read and the file is debt.
The spec gives a list's element as a flat column, since that writer would throw on a nested one.

## A bug on the way

`x` beside `upper(x)` reads one chunk twice, and both readers began in one array, which each then refilled. A covering index on a float has always done that: on a chunk of 14 MB it called a sound file damaged.

**Tests.** `NestedFieldsTest`, `TextFunctionTest`, `IndexTermsTest` and `FollowedTermsTest`. Every Parquet test now also compares each nested field's keys from pages with those from whole rows. The simulation has six mutations `terms-*`.
