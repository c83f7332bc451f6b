# Iceberg clients stop while a store is away

An outside test of several stores (`stores/14`) took one of three data stores away. PyIceberg could neither read nor append to any of 12 tables that had nothing there. Another found that `export` failed for good after a retired store had been copied back.

Manifests, lists and delete files are named by what they hold, and a name decides its store. So they could not avoid an absent one, and stored lists went on naming paths in a retired one.

Such a name now gets a number until its store is in use. The names of lists, and the cache of manifests, also depend on which stores are away or retired. Keeping these files in the main store would have hidden those that exist, and older nodes would not have found the new ones.

**Cost.** Lists and delete files are written again whenever a store goes or comes back. A store counts as away only after 10 s, and until then a load may still get `unavailable`. A plan's copy of a data file still has a fixed name.

The test is `MetadataPlacementTest`.

**It came back.** A later check of stored manifests listed the table's folder at each load, and a listing needs every store. The test above does not load a table, so only a full run of the outside scripts showed it. While a store is away, that check now reads each manifest instead. The test is `ListCheckTest`.
