# A table existed and was not listed

An outside test found it (`log/09`). A server died between a new table's claim of its name and its entry in the list of tables. The table could be read, but no listing had it until its first visit, three hours later.

A server that finds a table in the catalog now makes sure that it is listed before it answers. In the same way, one that finds a table dropped takes it off the list. That costs one request when a table is opened.

`NamesTest.aTableThatCanBeReadIsListedThoughItsMakerHasDied` shows it.
