# The log took what it could not read

Outside tests found three ways there. A field name of 50,000 characters made every checkpoint unreadable, and the slots were trimmed behind them (`log/06`). A long property name did the same to all namespaces (`log/07`). A wide Delta table whose columns often changed got a slot with a text of over 20 million characters (`assumptions/02`). Each time all went well until a restart, and then the table was `damaged` for good.

Jackson writes any length, and by default reads only so much. Nothing read what had just been written: a checkpoint was judged by its length.

- Slots, checkpoints, pages and namespaces are now read with no limit of length. That also opens the tables that were already so.
- Each record is encoded and decoded before the lock, and is refused if that fails. Below level 5 it is decoded with the older releases' limits, since their nodes may still follow the table.
- Each checkpoint is decoded before it is listed, a slice at a time. Each of its objects, and each new page, is read back from the store and held to its checksum.

A limit on each name would have been simpler, but names come in by a dozen routes, and a checkpoint can make a key of what a record had as a value. We also thought of applying the decoded record in the place of the given one. Some records carry fields that only their sequencer needs, so we did not.

A record is now encoded twice and decoded once. A checkpoint's `HEAD` requests have become `GET`s, and a part of a large one is read twice. A node of an older release still cannot read a checkpoint or a namespace with such a name until it is upgraded.

`ReadBackTest` shows all three rules.
