# Ordinary tables and catalogs could not be followed

**One column stopped a table.** A `variant` or a default made the whole schema fail. It is now left out, and the table notes why. A read of all columns could then quietly lack one, and its Parquet would pass for a full copy.
So such a read fails and names the column. Reading a variant as its two stored fields would be wrong for shredded files. A default in each file's binding would mean indexing every file again when the column is added.

**Fields that move.** A replacement can give a nested field's id to a column, and the schema of all columns then had that id twice. My first fix lifted every dropped nested field to the top.
An equality delete on one would then have read null in both files, and deleted every row. Nested fields now keep their paths. A delete by a null in a struct is refused, since a field's key cannot tell it from a null struct.

**A failing catalog.** Failures threw the pacing away. Repeating the last error for a while would fail reads after the catalog is back, so reads wait for the next try, which comes after 125 ms to 2 s.
Under one reader, a throttling catalog now gets 2.6 requests a second, and a healthy one 18.

**Nessie.** The difference of two manifest lists holds for any two snapshots, so it is tried even when the catalog no longer shows the first. Ten appends cost 0 full comparisons where they cost 10. Format 1 is excepted, since it can use a path twice unseen.

**Glue and Hive.** Iceberg's AWS bundle repeats the SDK that we ship, so only its own classes and the Glue and KMS clients were added, 12 MB. Hive's client needs Hadoop and a dozen old libraries for one call, so we make that call with Thrift's library.
It has no Kerberos or TLS, and gives way to Iceberg's client if that is on the class path.
A trial from the release archive found a table in Glue with a hyphen in its name to be "absent". Iceberg's client checks names by Athena's rules before it asks, which helps only whoever creates a table, so that check is now off.
Signatures that a stand-in verified, and real session credentials from MinIO that could only get objects under one table, worked as they were.

**Vended credentials.** A worker's task has only locations. Sending credentials along would put secrets in messages, and they could expire in a queue. So a server notes in the store which table a place belongs to, and each node asks the catalog itself.
The client that polls asks for none, or the catalog would mint a token twice a second. A pattern for `--allow` would have served S3 Tables alone, and would have opened those buckets to imports too.

**Doubled slashes** were refused because a proxy may merge them, which gives one object two names. A followed file keeps its spelling, and must be allowed under both. Imports still refuse it, since a file must not commit twice.

## A place that is no longer named

After a table changed its `write.data.path`, nodes that had not yet read the old path found no table that named it, and called that `unavailable`. Workers tried again for good, and readers were told only that the table was behind.
That is now `invalid`, with the advice to allow the place, and an old path inside the table's location stays readable. Letting the stored note allow the place would need no restart, but then a catalog could never take a place back.
