# A lookup dropped a column of its file of values

**Found by** an outside test of the clients. With an index on `depot,upper(postcode)` and a CSV headed `depot,postcode`, `lookup --values-from` gave all rows of the depot.

**Cause.** A file may name only an index's first columns, and `ValuesFile` stopped at the first term whose text was not in the header.

**Fix.** A term also goes by its column's name. The first fix knew only functions, and a test of it showed the same for lists and fields of structs. My second fix took a header `id` for `customer.id`, and the same tester deleted the wrong customer with it. A field's bare name is now refused. A header that skips one of the index's columns and names a later one is refused. That costs nothing.
A misspelt last column still looks like one that the index does not have, and is passed over.

**Test.** `ValuesFileTest.noColumnOfTheIndexIsDroppedFromCsv`.
