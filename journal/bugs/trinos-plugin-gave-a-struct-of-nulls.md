# Trino's plugin gave a struct of nulls for a null

**Found by** an outside test of the connectors (`engines/04`).

**How it showed.** After a struct's only field was replaced, `address IS NULL` held by a scan and not through an index.

**The cause.** Trino reads a struct as null if its file has none of its fields, and we read a struct of nulls.

**The fix.** If a plan's rows have a struct whose fields are all null, at any depth, Trino reads their files itself. The table's earlier schemas would say more, but they can expire.

**The cost.** Such a query takes a second plan, and reads whole files.

**The test** is `TrinoTest.aStructWhoseFieldsWereReplacedIsReadByTrino`.
