# A resting table stayed at its level

After an upgrade from 0.5.0, a table that rested refused updates and `table alter` for as long as nobody wrote to it. The message said that the level rises once every node has been upgraded, which they had been. A tester's history check hung on it.

Only a sequencer raises a level, and the server refused the request before it had woken one. We could have woken every such table on any request, but then reads would cause writes, and commits would wait for a migration that they do not need. Now only a request that needs a level which the nodes agree on wakes the table. It waits up to 5 s for the rise, and is otherwise `unavailable`.

The script is `operator/96`.

## Watching it did not wake it

That fix was too narrow, and a tester had said so: the history check's client waits for level 6 by describing its table, and sends nothing that needs the level until then. I took a short run that passed for proof. The check then failed in CI, on seed 671007, with a table still at level 5 after three minutes. Its record was not kept, so the cause is inferred from the judge's lines and from two tests that failed before this change.

- A server that had not yet agreed on level 6 made the table, asleep and at level 5. Nothing woke it. An operator who follows the manual and watches `feature_level` would have waited for hours too. Describing a table that rests below the nodes' level now wakes it, and waits for nothing. Reads of rows still cause no write. The test is `StartingLevelTest.aRestingTableRisesForOneWhoOnlyWatchesIt`.
- By reading, I found one more way to such a server. One that paused for 4 s began to listen anew, and fell back to the level that the store had when it started. With the defaults it refused backups and `latest_by` for five more minutes, long after the upgrade. It now keeps the highest level that it has agreed on, as a restart would. The test is `RosterTest.aServersOwnPauseTakesNoAgreementBack`.

The judge had excused a refusal of `latest_by` for its level at any time, which would have hidden the second. It now does so only until the servers have had ten seconds with no fault since the last node was upgraded.

After the fix, the history check passed a rolling upgrade from ef6a044d to 358e6bd0 on a folder, with 39,626 calls and 23 faults. It had no engines, and the run on MinIO that had hung was not repeated.
