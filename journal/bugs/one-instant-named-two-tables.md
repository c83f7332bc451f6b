# One instant named two tables

Outside tests found two ways. A node that had lost the store went on serving a dropped table by `at`, while another node gave the next table's rows for the same name and instant (`caveats/24`). And a node did so long after its store was back, since it still remembered the outage and did not wait for an answer (`log/05`).

Each table began at instant 1. Now a table begins above the last instant of its forerunner, so a name and an instant have one set of rows for good. The old instants are `expired` on a server that knows of the drop. That needs level 5, so an older table's reads wait for the store. The memory of an outage lapses after a second.

We could have refused every read by name during an outage. That would have ended what such reads are for, and the rows that they give are those of the instant. A node that can reach neither the store nor the server that dropped a table can still give them.

A read in an outage waits a second for the store if none came in the second before.

`NamesTest.noInstantOfADroppedTableNamesRowsOfTheNext` and `PanelTest.aPastOutageIsForgotten` show them.
