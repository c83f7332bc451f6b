# A source that demands its own plans was read whole

**Found by** holding the follower against the REST specification. A stand-in catalog said `scan-planning-mode=server`, and left a file out of its plans. Tidemark served that file's row.

**Cause.** Iceberg's client honours the mode only in `newScan`. The follower takes the table's metadata from it, and reads the manifests itself.

**Fix.** The reply to each load is refused, beside `read-restrictions`, unless its mode is `client` or the catalog's file has `tidemark.allow-client-planning=true`. The table's setting wins over the catalog's, as in Iceberg's client. The same key in the operator's file is ignored, since there it is a wish that was copied from Spark.

**A later demand.** A table's setting comes with each load. The catalog's comes only when a client connects, which may be once in months.

| | Verdict |
| --- | --- |
| Ask for it at each look | A second round trip in every fresh read |
| Connect again each minute | It loses the tags of all tables, so each is sent whole again. |
| Ask each minute with a second client, in the background | Chosen. It is one request a minute for each catalog and node, and a login if the catalog needs one. The first client is replaced only if the mode has changed. |

Following the catalog's plans was no option: they are for one filter and one moment, and an index must be exact for all.

**Imports** take a metadata file, and never ask a catalog. Tidemark's own catalog says `server` too, so following a table through it takes `warehouse=manifests`.

**Test.** `DemandedPlansTest`.
