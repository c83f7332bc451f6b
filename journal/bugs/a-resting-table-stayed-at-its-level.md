# A resting table stayed at its level

After an upgrade from 0.5.0, a table that rested refused updates and `table alter` for as long as nobody wrote to it. The message said that the level rises once every node has been upgraded, which they had been. A tester's history check hung on it.

Only a sequencer raises a level, and the server refused the request before it had woken one. We could have woken every such table on any request, but then reads would cause writes, and commits would wait for a migration that they do not need. Now only a request that needs a level which the nodes agree on wakes the table. It waits up to 5 s for the rise, and is otherwise `unavailable`.

The script is `operator/96`.

After the fix, the history check passed a rolling upgrade from ef6a044d to 358e6bd0 on a folder, with 39,626 calls and 23 faults. It had no engines, and the run on MinIO that had hung was not repeated.
