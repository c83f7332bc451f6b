# Parquet replies had optional map keys

A tester asked a followed Delta table with a map for Parquet. PyArrow refused the reply: "Map keys must be annotated as required". Release 0.5.0 does the same, and DuckDB reads such a file, so no test had noticed.

Every field of a Delta schema is optional to us, the keys of maps too, and the writer passed that on. Correcting the schema would have left the tables that are already followed as they are, so the writer now marks every key as required.
