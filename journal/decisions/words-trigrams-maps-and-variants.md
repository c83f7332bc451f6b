# Words, trigrams, maps and variants as terms

**The problem.** A support desk searches by surname, by a piece of an address, and by a reference that lies in a map. None could be indexed, and a `variant` column broke each lookup that named no columns.

**Words and trigrams are functions that split.** A new layout would have touched builds, merges, writers and verification. Lists already give a row many keys, so `KeySplitter` takes a finished key and puts one back for each part of its text, at the one place in the writers' path and the one in the builds'. Nothing else knows.
Lucene's analyzers were the review's advice. But writers and nodes run on different JDKs, and an index must never change its meaning, so the classes of characters are a frozen table of Unicode 16, as the cases are.

**`contains` is a query.** Its trigrams are probes that are intersected, and each row is tested. A lookup with `contains` runs that query. It estimates up to 16 trigrams, and adds the next rarest while that pays. Trigrams of one text are far from independent, so each is taken to keep the square root of its share, and at least a fifth. Positions in the entries would spare the test, at several times the size. That was not built.

**A map's value is no column.** Making `attrs['k']` a field with a path would have made it readable and includable. But all keys of a map have one field id, and a dozen places match columns by id, so a miss among them would give another key's value. The term's field is the map itself, its key lies beside the functions, and its value is derived, as that of `lower(x)` is. A build assembles each row's map, which is slower than reading one column: see [the timings](../runs/queries.md).

**A variant is text.** A new type would have reached every format and client. Its stored struct is useless to a reader, and differs between files once shredded. So it is a `string` of JSON, with a mark on the column, decoded by parquet-variant. Decimals lose their trailing zeros, since shredding changes the scale and a key must not depend on it. Offsets can name one value many times, so a value may grow to 256 times its bytes.

**Old writers.** A client of 0.5.0 fails on an unknown function, and would ignore a map's key. So `GET T/spec` lists such indexes in a second field, which it ignores.
