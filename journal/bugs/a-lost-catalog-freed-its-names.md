# A lost catalog freed its names

An outside test of our own caveats showed it (`caveats/22`). A table's entry was lost with its live name. The table was `not_found`, and a new one took the name.

Both objects lie in `catalog/`, so one mistake takes both. Each name now has a witness in the main store, `witness/@names/NAME/TABLE`, and a name is free only if every table that is witnessed under it was dropped. Servers add the witnesses of older tables when they start.

The finder proposed to compare the logs' witnesses with the live names. That would load every table that was ever dropped, and cannot tell a lost name from a table that never got one.

It costs one put for each new table, and one listing for each request that names no live table.

`NamesTest.theLossOfTheWholeCatalogFreesNoName` shows it.
