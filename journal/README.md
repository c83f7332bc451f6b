# The journal

`decisions/` has one entry for each design decision, with the options that lost and their numbers. `bugs/` has the bugs, how they were found and what was wrong. `models/` has [models of protocols](decisions/the-next-log.md). `runs/` has the output of benchmarks, such as [what the fixes for lost data cost](runs/what-the-fixes-for-lost-data-cost.md), [those for crashes](runs/what-the-fixes-for-crashes-cost.md), [what drafts of slots cost](runs/what-drafts-of-slots-cost.md), [what the whole round cost](runs/what-the-round-of-fixes-cost.md), [what the refusals cost](runs/what-the-refusals-cost.md), [faults after them](runs/faults-after-the-refusals.md), [attempts to break them](runs/trying-to-break-the-refusals.md), [commit p99 in six set-ups](runs/commit-p99-in-six-set-ups.md) and [the closing check of 0.6.0](runs/the-closing-check-of-0.6.md).
After 0.6.0 come [what its fixes cost](runs/what-the-fixes-of-0.6-cost.md), [the scripts after them](runs/the-scripts-after-the-first-fixes-of-0.6.md), and the attempts to break them, in `runs/breaking-*`, with [a second reading of the late ones](runs/a-second-reading-of-the-late-fixes.md).
An entry tells of its own time, and [the manual](../README.md#documentation) of today. A tester is a model that checked the product from outside, and had not written the code. The subjects below are model-labelled.

- [Building an index](#building-an-index)
- [Commits and the log](#commits-and-the-log)
- [Keys, settling and compaction](#keys-settling-and-compaction)
- [Lookups](#lookups)
- [Following Iceberg and Delta tables](#following-iceberg-and-delta-tables)
- [Iceberg clients and connectors](#iceberg-clients-and-connectors)
- [Imports, input and output](#imports-input-and-output)
- [Parquet and the formats of runs](#parquet-and-the-formats-of-runs)
- [Stores, damage and repair](#stores-damage-and-repair)
- [Cleanup, retention and erasure](#cleanup-retention-and-erasure)
- [Memory and scale](#memory-and-scale)
- [Nodes, failover and upgrades](#nodes-failover-and-upgrades)
- [Tests, benchmarks and the code](#tests-benchmarks-and-the-code)

## Building an index

**Decisions**

- [Builds raised commit p99 on one machine](decisions/builds-raised-commit-p99.md)
- [Bursts at a small store](decisions/bursts-at-a-small-store.md)
- [Closing beside large commits](decisions/closing-beside-large-commits.md)
- [Compaction across a plan](decisions/compaction-across-a-plan.md)
- [Covering entries by field](decisions/covering-entries-by-field.md)
- [Covering entries in bulk](decisions/covering-entries-in-bulk.md)
- [Covering indexes](decisions/covering-indexes.md)
- [Index entries name rows of immutable files](decisions/entries-name-immutable-files.md)
- [A fresh worker's first build](decisions/first-build.md)
- [Footers are read once](decisions/footers-are-read-once.md)
- [Index terms](decisions/index-terms.md)
- [Isolation in place of steering](decisions/isolation.md)
- [One pass for several builds](decisions/one-pass-for-several-builds.md)
- [One run by key, for 30 billion rows](decisions/one-run-by-key.md)
- [One sidecar for each part](decisions/one-sidecar-for-each-part.md)
- [Repairing a large run, and resuming its merge](decisions/repairing-and-resuming-large-runs.md)
- [The shape of the backfill](decisions/shape-of-the-backfill.md)
- [Sharing a prefix with writers](decisions/sharing-a-prefix-with-writers.md)
- [Sorting keys](decisions/sorting-keys.md)
- [Steering by the queue](decisions/steering-by-the-queue.md)
- [Steering the pace](decisions/steering-the-pace.md)
- [The pipeline of a build](decisions/the-pipeline-of-a-build.md)
- [The start of a job](decisions/the-start-of-a-job.md)
- [Verifying and counting duplicates at any size](decisions/verifying-at-any-size.md)
- [Verifying in one pass](decisions/verifying-in-one-pass.md)
- [What entries cost a write](decisions/what-entries-cost-a-write.md)
- [What slow commits wait for](decisions/what-slow-commits-wait-for.md)
- [Where small jobs lost their time](decisions/where-small-jobs-lost-their-time.md)
- [Words, trigrams, maps and variants as terms](decisions/words-trigrams-maps-and-variants.md)
- [How background work yields to ingest](decisions/yielding-to-ingest.md)

**Bugs**

- [A build stayed `closing` for ever](bugs/a-build-stayed-closing-for-ever.md)
- [A build took the only slot](bugs/a-build-took-the-only-slot.md)
- [A cached shard got a healthy worker set aside](bugs/a-cached-shard-got-a-healthy-worker-set-aside.md)
- [A limit did not slow a running build](bugs/a-limit-did-not-slow-a-running-build.md)
- [A list of over 64 MiB of keys stopped its index](bugs/a-long-list-stopped-its-index.md)
- [A lost store set a build's progress back](bugs/a-lost-store-set-a-builds-progress-back.md)
- [A limit that was adjusted often stopped a build](bugs/a-wavering-limit-stopped-a-build.md)
- [A worker starved on a busy machine](bugs/a-worker-starved-on-a-busy-machine.md)
- [Builds held memory that was in no account](bugs/builds-held-memory-in-no-account.md)
- [Builds stopped yielding under heavier ingest](bugs/builds-stopped-yielding-under-heavier-ingest.md)
- [The duplicate keys of a huge table were never counted](bugs/duplicates-of-a-huge-table-were-never-counted.md)
- [An object that was throttled for good was waited for without end](bugs/endless-throttling-was-waited-for.md)
- [Killed workers failed a build for good](bugs/killed-workers-failed-a-build.md)
- [One crashing worker failed a build, and one ban failed others](bugs/one-crashing-worker-failed-a-build.md)
- [One lost piece restarted a whole backfill](bugs/one-lost-piece-restarted-a-backfill.md)
- [Redone pieces escaped the rate limit](bugs/redone-pieces-escaped-the-rate-limit.md)
- [Slow keepers passed for lost ones, and the merge swamped the stores](bugs/slow-keepers-passed-for-lost.md)
- [Small merges starved a build's final check](bugs/small-merges-starved-the-final-check.md)
- [The workers' limit collapsed when a store slowed by itself](bugs/the-limit-collapsed-on-a-stale-measure.md)
- [`verify` called a sound index wrong after a large delete](bugs/verify-called-a-sound-index-wrong.md)
- [`verify` of a large table missed duplicates among upserted rows](bugs/verify-missed-duplicates-among-upserts.md)
- [`verify` read one prefix at a time, and the store's 503 set workers aside](bugs/verify-read-one-prefix-at-a-time.md)
- [`verify` called an index exact from its cache](bugs/verify-trusted-its-cache.md)
- [A plan of several indexes was half-applied](bugs/a-plan-of-several-indexes-was-half-applied.md)

## Commits and the log

**Decisions**

- [A commit in two round trips](decisions/a-commit-in-two-round-trips.md)
- [A default read rests on no clock](decisions/a-default-read-rests-on-no-clock.md)
- [Challenging drops and creations](decisions/challenging-drops-and-creations.md)
- [Checkpoints and listings that grow with the table](decisions/checkpoints-and-listings.md)
- [What grows in 140,000 commits](decisions/growth-with-commits.md)
- [Late copies of requests](decisions/late-copies-of-requests.md)
- [Late requests that name no table](decisions/late-requests-that-name-no-table.md)
- [The catalog as one log: built, and not taken](decisions/the-catalog-as-one-log.md)
- [The day's receipts leave the heap](decisions/the-days-receipts.md)
- [The folded log, timed](decisions/the-folded-log-timed.md)
- [The log by terms](decisions/the-log-by-terms.md)
- [The next log](decisions/the-next-log.md)
- [The way to a commit](decisions/the-way-to-a-commit.md)
- [The timeline lives on the object store](decisions/timeline-on-the-object-store.md)
- [What can destroy or undo says what its sender saw](decisions/what-can-destroy-says-what-it-saw.md)
- [No name is written twice](decisions/no-name-is-written-twice.md)
- [Tasks that fit a slot's heap](decisions/tasks-that-fit-a-slot.md)

**Bugs**

- [A checkpoint of a drop lost its kept rows](bugs/a-checkpoint-of-a-drop-lost-its-kept-rows.md)
- [A commit that landed got 400](bugs/a-commit-that-landed-got-400.md)
- [A creation that never got its name kept its rows](bugs/a-creation-that-never-got-its-name.md)
- [A log that was cut back needed objects that cleanup had deleted](bugs/a-cut-back-log-needed-deleted-objects.md)
- [A deposed sequencer filled a lost fence](bugs/a-deposed-sequencer-filled-a-lost-fence.md)
- [A deposed sequencer's slot was believed after a boundary was lost](bugs/a-deposed-sequencers-slot-was-believed.md)
- [A drop forgot its last requests, and a fast clock forgot them all](bugs/a-drop-forgot-its-last-requests.md)
- [A drop hid a lost catalog entry](bugs/a-drop-hid-a-lost-catalog-entry.md)
- [A drop saves no request ids if all of a table's receipts are archived](bugs/a-drop-saves-no-requests-if-all-receipts-are-archived.md)
- [A dropped table acknowledged its successor's commit](bugs/a-dropped-table-acknowledged-its-successors-commit.md)
- [A first try was taken for a late copy](bugs/a-first-try-was-taken-for-a-late-copy.md)
- [A half-closing client could not mend a commit](bugs/a-half-closing-client-could-not-mend-a-commit.md)
- [A half-closing client gets 503 after a rejection](bugs/a-half-closing-client-gets-503.md)
- [A jumping clock forgot a dropped table's requests](bugs/a-jumping-clock-forgot-a-dropped-tables-requests.md)
- [A kill left an upload on the disk](bugs/a-kill-left-an-upload-on-the-disk.md)
- [A late copy of a request with no header put a setting back](bugs/a-late-bare-request-put-a-setting-back.md)
- [A late copy of a request with no header undid a drop or a rejection](bugs/a-late-bare-request-undid-a-drop.md)
- [A late `clean` expired later instants](bugs/a-late-clean-expired-later-instants.md)
- [A late commit passed the old table's guard](bugs/a-late-commit-passed-the-old-tables-guard.md)
- [A late creation outlasted 16 tables of its name](bugs/a-late-creation-outlasted-16-tables.md)
- [A late deletion got a garbled error](bugs/a-late-deletion-got-a-garbled-error.md)
- [A late drop ignored what its sender saw](bugs/a-late-drop-ignored-what-its-sender-saw.md)
- [A late put brought an erased value back](bugs/a-late-put-brought-an-erased-value-back.md)
- [A listing beside a trim found no checkpoint](bugs/a-listing-beside-a-trim-found-no-checkpoint.md)
- [A lost boundary hid a trim for a second](bugs/a-lost-boundary-hid-a-trim-for-a-second.md)
- [A lost catalog freed its names](bugs/a-lost-catalog-freed-its-names.md)
- [A lost first slot took its table's name for good](bugs/a-lost-first-slot-took-the-name.md)
- [A lost slot was taken for the log's end](bugs/a-lost-slot-was-taken-for-the-end.md)
- [A lost witness counted as none](bugs/a-lost-witness-counted-as-none.md)
- [A repeat got 400, and a forwarded copy then committed](bugs/a-refused-repeat-and-a-forwarded-copy.md)
- [A reload was taken for a late copy](bugs/a-reload-was-taken-for-a-late-copy.md)
- [A repeat was refused by its own server](bugs/a-repeat-was-refused-by-its-own-server.md)
- [A repeated commit reached the next table too](bugs/a-repeated-commit-reached-the-next-table.md)
- [A repeated drop took a newer index](bugs/a-repeated-drop-took-a-newer-index.md)
- [A retry was refused as a late copy while its first copy could still commit](bugs/a-retry-was-called-a-late-copy.md)
- [A silent catalog took threads for each fresh read](bugs/a-silent-catalog-took-a-thread-for-each-read.md)
- [A table existed and was not listed](bugs/a-table-existed-and-was-not-listed.md)
- [A trim of the log refused the repeat of a setting](bugs/a-trim-refused-the-repeat-of-a-setting.md)
- [An earlier restore excused a lost witness](bugs/an-earlier-restore-excused-a-lost-witness.md)
- [A part that was never committed fixed a unit](bugs/an-uncommitted-part-fixed-a-unit.md)
- [An upload outlived the ids that it used](bugs/an-upload-outlived-the-ids-that-it-used.md)
- [An upload refused what its commit would take](bugs/an-upload-refused-what-its-commit-would-take.md)
- [Commands guessed their outcome](bugs/commands-guessed-their-outcome.md)
- [Empty replies of type HTML stopped every write](bugs/empty-replies-of-type-html-stopped-writes.md)
- [One instant named two tables](bugs/one-instant-named-two-tables.md)
- [One slow request stretched a locked step](bugs/one-slow-request-stretched-a-locked-step.md)
- [Receipts of files grew for good](bugs/receipts-grew-for-good.md)
- [Request ids merged, or were ignored](bugs/request-ids-merged-or-were-ignored.md)
- [The log took what it could not read](bugs/the-log-took-what-it-could-not-read.md)
- [The runbook deleted a lost slot's copy](bugs/the-runbook-deleted-a-lost-slots-copy.md)
- [A checkpoint's keys had one copy](bugs/a-checkpoints-keys-had-one-copy.md)
- [A kept slot had one name](bugs/a-kept-slot-had-one-name.md)
- [A stalled put kept a resting table asleep](bugs/a-stalled-put-kept-a-table-asleep.md)
- [A throttling catalog got no fewer requests, and dearer ones](bugs/a-throttling-catalog-got-dearer-requests.md)
- [Each upsert logs every dead version of its key again](bugs/each-upsert-logs-every-dead-version.md)

## Keys, settling and compaction

**Decisions**

- [An update becomes whole rows at its commit](decisions/an-update-becomes-whole-rows.md)
- [Copies of the key index that outlive a restart](decisions/copies-that-outlive-a-restart.md)
- [Counting beside the tail](decisions/counting-beside-the-tail.md)
- [Deleting by condition](decisions/deleting-by-condition.md)
- [Duplicate keys of a first import](decisions/duplicate-keys-of-a-first-import.md)
- [Late rows are ignored at their commit](decisions/late-rows-are-ignored-at-their-commit.md)
- [Reporting the duplicate keys of a first import](decisions/reporting-duplicate-keys.md)
- [Settling by key](decisions/settling-by-key.md)
- [Settling: read every key, or ask the index](decisions/settling.md)
- [The tail](decisions/the-tail.md)
- [Maintenance in terms of 20 seconds](decisions/upkeep-in-short-terms.md)

**Bugs**

- [A backlog of keys had reads refused](bugs/a-backlog-had-reads-refused.md)
- [A follower of a keyed table had no past](bugs/a-follower-of-a-keyed-table-had-no-past.md)
- [A worker that hung on its range stopped settling](bugs/a-hung-keeper-stopped-settling.md)
- [A null key could not be deleted](bugs/a-null-key-could-not-be-deleted.md)
- [An incremental scan of exactly one upsert was empty](bugs/a-scan-of-one-upsert-was-empty.md)
- [A table of many files was never settled](bugs/a-table-of-many-files-was-never-settled.md)
- [A waiting read did not hurry a backlog](bugs/a-waiting-read-did-not-hurry-a-backlog.md)
- [An update chose among the rows of a key](bugs/an-update-chose-among-duplicates.md)
- [Compaction could add debt](bugs/compaction-added-debt.md)
- [Duplicate keys were counted before earlier writes were settled](bugs/duplicates-were-counted-before-settling.md)
- [The Java client dropped a table's `latest_by`](bugs/the-java-client-dropped-latest-by.md)
- [A row that came back lost to an older one](bugs/a-revived-row-lost-to-an-older-one.md)
- [A waiting update blamed the sequencer](bugs/a-waiting-update-blamed-the-sequencer.md)
- [An index that was made again let older rows win](bugs/an-index-made-again-let-older-rows-win.md)
- [An update carried a row past a deletion](bugs/an-update-carried-a-row-past-a-deletion.md)
- [An upsert's own delete counted as ignored](bugs/an-upserts-delete-counted-as-ignored.md)
- [Deletes escaped the checks of units](bugs/deletes-escaped-the-checks-of-units.md)
- [Giving up deletes made an ignored row live](bugs/giving-up-deletes-made-an-ignored-row-live.md)
- [A deletion's new vector was in no account](bugs/a-deletions-new-vector-was-in-no-account.md)
- [On SeaweedFS a hidden folder hid other files](bugs/a-hidden-folder-hid-other-files.md)

## Lookups

**Decisions**

- [Arrow replies and descending order](decisions/arrow-replies.md)
- [Cache keys name their origin](decisions/cache-keys.md)
- [Lookups on a slow or small store](decisions/cold-lookups.md)
- [Fresh reads with no store](decisions/fresh-reads-with-no-store.md)
- [Serving HTTP: one thread a request, replies that cannot end by accident, and memory in pools](decisions/http-serving.md)
- [Lookups under ingest](decisions/lookups-under-ingest.md)
- [Stored maps of other writers' pages](decisions/maps-of-pages.md)
- [Getting to 5,000 lookups a second](decisions/point-lookups.md)
- [Queries](decisions/queries.md)
- [Why Spark scans a range of days more slowly on our own tables](decisions/scans-of-days.md)
- [Slow spots of everyday operations](decisions/slow-spots-of-everyday-operations.md)
- [Confirming another writer's bounds](decisions/confirming-bounds.md)
- [A thousand workers on the cores of fifty](decisions/a-thousand-workers.md)
- [One deadline for a request](decisions/one-deadline-for-a-request.md)
- [One gate for each endpoint](decisions/one-gate-for-each-endpoint.md)
- [Slow workers set a large build's pace](decisions/slow-workers-set-the-pace.md)
- [The audit of limits](decisions/the-audit-of-limits.md)
- [What a row costs a worker](decisions/what-a-row-costs.md)
- [What a table costs a server](decisions/what-a-table-costs-a-server.md)
- [Where a take-in lost its time](decisions/where-a-take-in-lost-its-time.md)

**Bugs**

- [A comment changed the text of a filter](bugs/a-comment-changed-the-text-of-a-filter.md)
- [A large count waited a second for a frozen sequencer](bugs/a-count-waited-for-a-frozen-sequencer.md)
- [A covered lookup of many values in address order read data files](bugs/a-covered-list-by-address-read-data.md)
- [A covered lookup in address order read data files](bugs/a-covered-lookup-by-address-read-data.md)
- [A folder's rows were in no cache](bugs/a-folders-rows-were-in-no-cache.md)
- [A frequent value in index order took quadratic time](bugs/a-frequent-value-in-order-was-quadratic.md)
- [A long name failed the lookups of its index](bugs/a-long-name-failed-lookups.md)
- [A lookup dropped a column of its file of values](bugs/a-lookup-dropped-a-column-of-its-values.md)
- [A lookup failed on a run that it had just had discarded](bugs/a-lookup-failed-on-a-run-that-it-had-discarded.md)
- [A lookup passed over a misspelt column](bugs/a-lookup-passed-over-a-misspelt-column.md)
- [A panel outlived its end](bugs/a-panel-outlived-its-end.md)
- [A query missed an index that had just become ready](bugs/a-query-missed-an-index-that-had-just-become-ready.md)
- [A read by time reached the next table of its name](bugs/a-read-by-time-reached-the-next-table.md)
- [A read by time went by the wrong clock](bugs/a-read-by-time-went-by-the-wrong-clock.md)
- [A scan could not name 300 columns](bugs/a-scan-could-not-name-300-columns.md)
- [One slow reader of a scan got other clients' lookups refused](bugs/a-slow-scan-got-lookups-refused.md)
- [A slower clock changed a read by time](bugs/a-slower-clock-changed-a-read-by-time.md)
- [A limit beyond reach hid a build's pace](bugs/a-limit-beyond-reach-hid-a-builds-pace.md)
- [A used index was called unused](bugs/a-used-index-was-called-unused.md)
- [An added column ended a resumed read](bugs/an-added-column-ended-a-resumed-read.md)
- [An Arrow read outlived its caller](bugs/an-arrow-read-outlived-its-caller.md)
- [An empty reply counted as done, and a gateway's 404 as absent](bugs/an-empty-reply-counted-as-done.md)
- [An error was read as a row](bugs/an-error-was-read-as-a-row.md)
- [An unreadable value stopped other reads and deletions](bugs/an-unreadable-value-stopped-other-reads-and-deletions.md)
- [A rounded condition misjudged an unreadable value](bugs/a-rounded-condition-misjudged-an-unreadable-value.md)
- [Bytes were looked up as their Base64](bugs/bytes-were-looked-up-as-their-base64.md)
- [Lookups failed while a shard was rebuilt](bugs/lookups-failed-while-a-shard-was-rebuilt.md)
- [One time gave two instants](bugs/one-time-gave-two-instants.md)
- [One unreadable value failed all lookups of its index](bugs/one-unreadable-value-failed-all-lookups.md)
- [Python looked NaN up as text](bugs/python-looked-nan-up-as-text.md)
- [Reads of known instants ended in an outage](bugs/reads-of-known-instants-ended-in-an-outage.md)
- [Reads that no clock can guard](bugs/reads-that-no-clock-can-guard.md)
- [Scans of debt claimed no memory, and kept their turn](bugs/scans-of-debt-claimed-nothing-and-kept-their-turn.md)
- [Shared work ended with one request](bugs/shared-work-ended-with-one-request.md)
- [Repeated takeovers had reads refused](bugs/takeovers-had-reads-refused.md)
- [Two first queries could hang a server](bugs/two-first-queries-could-hang-a-server.md)
- [Reads that waited for settling took every place of a server](bugs/waiting-reads-took-every-place.md)
- [A long list made an indexed `or` refused](bugs/a-long-list-made-an-indexed-or-refused.md)
- [A null end opened a range](bugs/a-null-end-opened-a-range.md)
- [A query believed another writer's bounds](bugs/a-query-believed-another-writers-bounds.md)
- [A quoted name with a dot filtered another column](bugs/a-quoted-name-with-a-dot-filtered-another-column.md)
- [An index on a function lost rows of a prefix in bytes](bugs/an-index-on-a-function-lost-rows-of-a-prefix-in-bytes.md)
- [Both copies of merged markers shared a store](bugs/both-copies-of-merged-markers-shared-a-store.md)
- [A client skipped rows by the false bounds of floats, decimals and bytes](bugs/a-client-skipped-by-false-bounds-of-floats.md)
- [A cut manifest of a source hid rows](bugs/a-cut-manifest-of-a-source-hid-rows.md)
- [A forgotten commit was called rejected](bugs/a-forgotten-commit-was-called-rejected.md)
- [A full store held a followed table's fresh reads](bugs/a-full-store-held-fresh-reads.md)
- [A nameless library got the latest snapshot](bugs/a-nameless-library-got-the-latest-snapshot.md)
- [A past freeze delayed a takeover](bugs/a-past-freeze-delayed-a-takeover.md)
- [A run that began with a slow clock lost its times](bugs/a-slow-clocks-run-lost-its-times.md)
- [A worker that stood by never got a task that failed on the others](bugs/a-standby-never-got-a-failing-task.md)
- [A task kept its low priority](bugs/a-task-kept-its-low-priority.md)
- [A task that could not fit ended workers for ever](bugs/a-task-that-could-not-fit-ended-workers-for-ever.md)
- [A window took hashes that it did not expect](bugs/a-window-took-hashes-it-did-not-expect.md)
- [A worker's start asked every store](bugs/a-workers-start-asked-every-store.md)
- [An ended wait for memory looked like damage](bugs/an-ended-wait-for-memory-looked-like-damage.md)
- [An unchanged source was read whole at every look](bugs/an-unchanged-source-was-read-whole.md)
- [Busy servers cut a lookup short](bugs/busy-servers-cut-a-lookup-short.md)
- [Cleanup listed each store dozens of times](bugs/cleanup-listed-each-store-dozens-of-times.md)
- [Dead lookups held a server](bugs/dead-lookups-held-a-server.md)
- [Servers that had died were called for ever](bugs/dead-servers-were-called-for-ever.md)
- [Delta's changes believed false bounds](bugs/deltas-changes-believed-false-bounds.md)
- [Delta's REPLACE WHERE believed false bounds](bugs/deltas-replace-where-believes-false-bounds.md)
- [Locked steps wait for the store](bugs/locked-steps-wait-for-the-store.md)
- [Lookups waited behind upkeep at a throttling store](bugs/lookups-behind-upkeep.md)
- [Lookups were refused only after their wait](bugs/lookups-were-refused-only-after-their-wait.md)
- [Messages were in no account](bugs/messages-were-in-no-account.md)
- [Planning a filter outlasted its caller](bugs/planning-a-filter-outlasted-its-caller.md)
- [Repeats of a commit piled up](bugs/repeats-of-a-commit-piled-up.md)
- [Resting tables kept their sources' history](bugs/resting-tables-kept-their-sources-history.md)
- [Scans of a stored tail outlasted their callers](bugs/scans-of-a-stored-tail-outlasted-their-callers.md)
- [Sources that were gone starved the others](bugs/sources-that-were-gone-starved-the-others.md)
- [The schemas of open tables filled a heap](bugs/the-schemas-of-open-tables-filled-a-heap.md)
- [The search for peaks held up commits](bugs/the-search-for-peaks-held-up-commits.md)
- [Two builds sorted one stretch](bugs/two-builds-sorted-one-stretch.md)
- [Two installs shared a cache](bugs/two-installs-shared-a-cache.md)
- [A seed failed only in a used JVM](bugs/a-seed-failed-only-in-a-used-jvm.md)

## Following Iceberg and Delta tables

**Decisions**

- [A name outlives the steps to it](decisions/a-name-outlives-the-steps-to-it.md)
- [A source is a stream of changes](decisions/a-source-is-a-stream-of-changes.md)
- [A tail for followed tables](decisions/a-tail-for-followed-tables.md)
- [Defaults and promotions belong to columns](decisions/defaults-belong-to-columns.md)
- [Equality deletes at the customer's rate](decisions/equality-deletes-at-the-customers-rate.md)
- [Following an Iceberg table](decisions/following-a-table.md)
- [Following Delta through the Iceberg follower](decisions/following-delta.md)
- [Reads ahead of the follower](decisions/reads-ahead-of-the-follower.md)
- [Ordinary tables and catalogs could not be followed](decisions/real-catalogs-and-real-tables.md)
- [The backlog of a followed build](decisions/the-backlog-of-a-followed-build.md)
- [The slowest fresh lookups](decisions/the-slowest-fresh-lookups.md)
- [What we assume of S3, Glue, Iceberg and Delta](decisions/what-we-assume-of-s3-and-the-lakes.md)
- [A stored claim for each name](decisions/a-stored-claim-for-each-name.md)

**Bugs**

- [A sequencer that could not reach the catalog kept its table](bugs/a-blind-sequencer-kept-its-table.md)
- [A brief denial expired followed snapshots](bugs/a-brief-denial-expired-followed-snapshots.md)
- [A build beside a flood of followed files](bugs/a-build-beside-a-flood-of-followed-files.md)
- [A change of columns was recorded in pieces](bugs/a-change-of-columns-was-recorded-in-pieces.md)
- [A Delta log that was cleaned during `verify` was called damaged](bugs/a-cleaned-delta-log-was-called-damaged.md)
- [An equality delete of one zero took the rows of the other](bugs/a-delete-of-one-zero-took-the-other.md)
- [A Delta partition's time was taken for UTC](bugs/a-delta-partitions-time-was-taken-for-utc.md)
- [A dropped partition column was null](bugs/a-dropped-partition-column-was-null.md)
- [A dropped table forgot that it was followed](bugs/a-dropped-table-forgot-that-it-was-followed.md)
- [A followed column was null, or had another value than in Spark](bugs/a-followed-column-was-null-or-stale.md)
- [A followed table believed its writers](bugs/a-followed-table-believed-its-writers.md)
- [A followed table differed from its source](bugs/a-followed-table-differed-from-its-source.md)
- [A follower chased its source's cleanup](bugs/a-follower-chased-a-cleanup.md)
- [A follower guessed what its source still had](bugs/a-follower-guessed-what-its-source-still-had.md)
- [A lake that hung stopped other tables' commits](bugs/a-hanging-lake-stopped-other-tables.md)
- [A late doubt stopped all comparisons](bugs/a-late-doubt-stopped-all-comparisons.md)
- [A late follower skipped whole snapshots](bugs/a-late-follower-skipped-whole-snapshots.md)
- [A legacy date stopped a Delta table's index](bugs/a-legacy-date-stopped-a-delta-index.md)
- [A moved source kept its deleted rows](bugs/a-moved-source-kept-its-deleted-rows.md)
- [A plan or a look failed by chance](bugs/a-plan-or-a-look-failed-by-chance.md)
- [A purge spoke for a followed table's source](bugs/a-purge-spoke-for-a-followed-tables-source.md)
- [A read of the latest was expired](bugs/a-read-of-the-latest-was-expired.md)
- [A read token was told a catalog's password](bugs/a-read-token-was-told-a-catalogs-password.md)
- [A replaced source failed its indexes for good](bugs/a-replaced-source-failed-its-indexes.md)
- [A restore gave nulls in converted files](bugs/a-restore-gave-nulls-in-converted-files.md)
- [Time travel lost rows after a partition column was retyped](bugs/a-retyped-partition-column-lost-rows.md)
- [A reused path kept its old entries](bugs/a-reused-path-kept-its-old-entries.md)
- [A rollback replayed older snapshots](bugs/a-rollback-replayed-older-snapshots.md)
- [A scan missed an overwritten manifest](bugs/a-scan-missed-an-overwritten-manifest.md)
- [A source erased its partitions, and overwritten rows came back](bugs/a-source-erased-its-partitions.md)
- [A source that was renamed before the upgrade cannot be named](bugs/a-source-renamed-before-the-upgrade-cannot-be-named.md)
- [A source that demands its own plans was read whole](bugs/a-source-that-demands-its-own-plans-was-read-whole.md)
- [A stalled read of the follower expired an instant that a read had named](bugs/a-stalled-read-expired-a-named-instant.md)
- [A stuck follower got advice on builds](bugs/a-stuck-follower-got-advice-on-builds.md)
- [A Delta table at level 4 confused two spellings](bugs/a-table-at-level-4-confused-two-spellings.md)
- [A vacuum during an inquiry failed a build](bugs/a-vacuum-during-an-inquiry-failed-a-build.md)
- [A waiting read cost a snapshot](bugs/a-waiting-read-cost-a-snapshot.md)
- [An earlier Delta version lacked a dropped file](bugs/an-earlier-delta-version-lacked-a-dropped-file.md)
- [An empty version hint stopped following](bugs/an-empty-version-hint-stopped-following.md)
- [An index answered for a snapshot of another default](bugs/an-index-answered-for-a-snapshot-of-another-default.md)
- [An older Delta table confused two spellings](bugs/an-older-delta-table-confused-two-spellings.md)
- [An upgrade expired a followed table's history](bugs/an-upgrade-expired-followed-history.md)
- [An upgraded server gave an old follower's guess of UTC](bugs/an-upgraded-server-gave-an-old-followers-guess.md)
- [Builds on followed tables hung or were refused](bugs/builds-on-followed-tables-hung-or-were-refused.md)
- [Checking a vector held its rows](bugs/checking-a-vector-held-its-rows.md)
- [First deletes were lost beside a covering index](bugs/first-deletes-were-lost-beside-a-covering-index.md)
- [Flink's deprecated source passed the stop for -0.0](bugs/flinks-deprecated-source-passed-the-stop.md)
- [Following stopped on ordinary tables](bugs/following-stopped-on-ordinary-tables.md)
- [Moving twins undid a follower's deletes](bugs/moving-twins-undid-a-followers-deletes.md)
- [New servers served a table that an earlier release had spoiled](bugs/new-servers-served-a-spoiled-table.md)
- [One file of equality deletes exhausted every worker](bugs/one-file-of-equality-deletes-exhausted-every-worker.md)
- [One lost request held a followed table's reads after an outage](bugs/one-lost-request-held-a-followed-tables-reads.md)
- [One vacuumed file expired whole versions](bugs/one-vacuumed-file-expired-whole-versions.md)
- [Ordinary changes stopped following or planning for good](bugs/ordinary-changes-stopped-following.md)
- [Readers of manifests got a replaced row back](bugs/readers-of-manifests-got-a-replaced-row-back.md)
- [A repair missed the files that the source had cleaned up](bugs/repair-missed-files-that-the-source-had-cleaned.md)
- [Sound snapshots expired with a faulty one](bugs/sound-snapshots-expired-with-a-faulty-one.md)
- [Two files had one inline vector](bugs/two-files-had-one-inline-vector.md)
- [Two snapshots of a restored source had one instant](bugs/two-snapshots-had-one-instant.md)
- [Variant keys that differ in case stop a Delta table](bugs/variant-keys-that-differ-in-case-stop-a-delta-table.md)
- [A named instant expired with the order of its files](bugs/a-named-instant-expired-with-the-order-of-its-files.md)
- [A query ahead of the log gave a replaced row](bugs/a-query-ahead-of-the-log-gave-a-replaced-row.md)
- [A followed table looked empty in the middle of its source's commit](bugs/a-read-saw-half-of-a-transaction.md)
- [A read took the sequencer's silence for consent](bugs/a-read-took-silence-for-consent.md)
- [A retyped key failed lookups of one row](bugs/a-retyped-key-failed-lookups-of-one-row.md)
- [Level 6 shows half of a transaction](bugs/level-6-shows-half-of-a-transaction.md)

## Iceberg clients and connectors

**Decisions**

- [A plugin for Trino](decisions/a-plugin-for-trino.md)
- [Another look at the open faults of Iceberg clients](decisions/another-look-at-the-faults-of-iceberg-clients.md)
- [Appends that rest on a read](decisions/appends-that-rest-on-a-read.md)
- [Copies that every reader gets right](decisions/copies-that-every-reader-gets-right.md)
- [An append replaces rows only if its writer says so](decisions/declared-upserts.md)
- [Files whose life is not their table's](decisions/files-that-two-parties-rely-on.md)
- [Flink writes beside other writers](decisions/flink-beside-other-writers.md)
- [Flink's lookup join](decisions/flinks-lookup-join.md)
- [Iceberg manifests are written on demand, and not for clients that plan on the server](decisions/iceberg-manifests-on-demand.md)
- [Incremental Iceberg readers get their rows or an error](decisions/incremental-iceberg-readers.md)
- [Indexes in SQL](decisions/indexes-in-sql.md)
- [One planner for own and followed tables](decisions/one-planner.md)
- [Plans for connectors](decisions/plans-for-connectors.md)
- [Plans that hold the rows, not the files](decisions/plans-of-rows.md)
- [Spark gets rows from the index, in the optimizer's last rule](decisions/spark-extension.md)
- [The Python client](decisions/the-python-client.md)
- [Where the catalog refuses because a client would be silently wrong](decisions/what-iceberg-clients-get-wrong.md)
- [A plan is read only by a handle with its rows](decisions/a-plan-is-read-only-by-its-own-handle.md)
- [What a statement has read](decisions/what-a-statement-has-read.md)

**Bugs**

- [Spark's cached table lacked a partition spec](bugs/a-cached-table-lacked-a-spec.md)
- [The changelog of a table in Spark's cache was empty](bugs/a-cached-tables-changelog-was-empty.md)
- [A cancelled connect threw a null pointer](bugs/a-cancelled-connect-threw-a-null-pointer.md)
- [A changelog from before the listed commits was empty](bugs/a-changelog-before-the-cut-was-empty.md)
- [A changelog left out a deletion of whole files](bugs/a-changelog-left-out-a-deletion.md)
- [A changelog that ended before the listed commits was empty](bugs/a-changelog-that-ended-before-the-cut-was-empty.md)
- [A client deleted the files of its commit](bugs/a-client-deleted-the-files-of-its-commit.md)
- [A client denied the table that it had made through a server of 0.3.0](bugs/a-client-denied-its-own-table.md)
- [A cut manifest list of an earlier snapshot gave an empty table](bugs/a-cut-list-of-an-earlier-snapshot-was-empty.md)
- [A Delta plan did not prove its commit](bugs/a-delta-plan-did-not-prove-its-commit.md)
- [An imported file can change after its plan](bugs/a-file-can-change-after-its-plan.md)
- [A filter on a transform got status 500](bugs/a-filter-on-a-transform-got-500.md)
- [A filter on the greatest float found nothing](bugs/a-filter-on-the-greatest-float-found-nothing.md)
- [A first plan failed on a stopping server](bugs/a-first-plan-failed-on-a-stopping-server.md)
- [A frozen server holds a stream for 10 s](bugs/a-frozen-server-holds-a-stream.md)
- [A large Iceberg commit was not copied](bugs/a-large-iceberg-commit-was-not-copied.md)
- [A late reply hid a statement's scan](bugs/a-late-reply-hid-a-statements-scan.md)
- [A limited admin changed other namespaces](bugs/a-limited-admin-changed-other-namespaces.md)
- [A partition of NaN could not be planned](bugs/a-nan-partition-could-not-be-planned.md)
- [A new handle had another table's cookies](bugs/a-new-handle-had-another-tables-cookies.md)
- [A plan reused a delete file after a repair](bugs/a-plan-reused-a-delete-file-after-a-repair.md)
- [A planned scan was newer than its handle](bugs/a-planned-scan-was-newer-than-its-handle.md)
- [A plan's copy needed a store that was away](bugs/a-plans-copy-needed-a-store-that-was-away.md)
- [A quiet table ended a Spark stream](bugs/a-quiet-table-ended-a-spark-stream.md)
- [A renamed column failed or lost rows in plans](bugs/a-renamed-column-lost-rows-in-plans.md)
- [A reply that was cut in its headers counted as whole](bugs/a-reply-cut-in-its-headers-counted-as-whole.md)
- [A savepoint stopped a Flink upsert job for good](bugs/a-savepoint-stopped-a-flink-upsert-job.md)
- [A scheduled Spark stream ends one retention after its first run](bugs/a-scheduled-spark-stream-ends-after-the-retention.md)
- [A small side was read without the session's settings](bugs/a-small-side-ignored-the-sessions-settings.md)
- [A staged creation's files stayed for ever](bugs/a-staged-creations-files-stayed.md)
- [The old versions of a staged creation's files stayed](bugs/a-staged-creations-old-versions-stayed.md)
- [A statement brought back a row that was deleted while it ran](bugs/a-statement-brought-back-a-deleted-row.md)
- [A statement passed a deletion that came after its last check](bugs/a-statement-passed-a-late-deletion.md)
- [A stream from a shared time skipped commits](bugs/a-stream-from-a-shared-time-skipped-commits.md)
- [A stream was told to purge again](bugs/a-stream-was-told-to-purge-again.md)
- [A time gave an unpublished snapshot](bugs/a-time-gave-an-unpublished-snapshot.md)
- [A variant kept a Delta table from its indexes](bugs/a-variant-kept-a-delta-table-from-its-indexes.md)
- [A widened partition column failed time travel](bugs/a-widened-partition-failed-time-travel.md)
- [Alerts missed the first damage, and Iceberg's commits](bugs/alerts-missed-first-damage-and-iceberg-commits.md)
- [An append kept any one of a key's rows](bugs/an-append-kept-any-one-of-a-keys-rows.md)
- [An empty append hangs a stream that plans asynchronously](bugs/an-empty-append-hangs-an-async-stream.md)
- [An export took a path's value from a damaged manifest](bugs/an-export-took-a-path-value-from-a-damaged-manifest.md)
- [An Iceberg append wiped a missing column](bugs/an-iceberg-append-wiped-a-missing-column.md)
- [An index narrowed a followed table's plan too far](bugs/an-index-narrowed-a-plan-too-far.md)
- [An index upset Spark's pruning of partitions](bugs/an-index-upset-sparks-pruning-of-partitions.md)
- [An infinity hid a list with zero from its guard](bugs/an-infinity-hid-a-list-with-zero.md)
- [An old cookie hid the answer to a challenge](bugs/an-old-cookie-hid-the-answer-to-a-challenge.md)
- [An unreported scan let an insert replace a newer row](bugs/an-unreported-scan-let-an-insert-replace-a-row.md)
- [An Iceberg table with both zeros in one partition was refused](bugs/both-zeros-in-one-partition.md)
- [Cookies of remade tables locked a client out](bugs/cookies-of-remade-tables-locked-a-client-out.md)
- [`CREATE TABLE AS` dropped the period of erasure](bugs/create-table-as-dropped-the-period-of-erasure.md)
- [Engines read a file in their own ways](bugs/engines-read-a-file-in-their-own-ways.md)
- [`export` called a sound table damaged](bugs/export-called-a-sound-table-damaged.md)
- [An export failed on a deleted row](bugs/export-failed-on-a-deleted-row.md)
- [Export gave wrong rows with status 0](bugs/export-gave-wrong-rows-with-status-0.md)
- [False bounds made a client skip rows](bugs/false-bounds-made-a-client-skip-rows.md)
- [Faults of stock clients that no request shows](bugs/faults-of-clients-that-no-request-shows.md)
- [Files under an Iceberg table's data path were imported as they lay](bugs/files-under-an-iceberg-data-path-were-imported.md)
- [Flink dropped -0.0 in a followed table](bugs/flink-dropped-a-followed-negative-zero.md)
- [Flink dropped -0.0](bugs/flink-dropped-negative-zero.md)
- [Flink fails on a decimal literal](bugs/flink-fails-on-a-decimal-literal.md)
- [Flink matched the replaced bytes of an old server](bugs/flink-matched-replaced-bytes-of-an-old-server.md)
- [Flink trusted a key at a snapshot with duplicates](bugs/flink-trusted-a-key-with-old-duplicates.md)
- [Flink was taken for Spark, and dropped -0.0](bugs/flink-was-taken-for-spark.md)
- [Flink's delete files outlasted a purge](bugs/flinks-delete-files-outlasted-a-purge.md)
- [Flink's lookup join failed on nested keys and on text that is not UTF-8](bugs/flinks-join-failed-on-nested-and-raw-keys.md)
- [Flink's join failed on a day in quotes, and blamed the index for a cast](bugs/flinks-join-refused-a-quoted-day-and-blamed-the-index.md)
- [Flink's join went blind after its index changed](bugs/flinks-join-went-blind-after-its-index-changed.md)
- [Flink's retries mixed up maps](bugs/flinks-retries-mixed-up-maps.md)
- [Flink's retries took a failure for no match](bugs/flinks-retries-took-a-failure-for-no-match.md)
- [The guards for Iceberg clients failed open](bugs/guards-for-iceberg-clients-failed-open.md)
- [After a log was cut back, Iceberg clients got the commit that was given up](bugs/iceberg-files-of-a-lost-history-were-reused.md)
- [Iceberg's generic reader swapped columns](bugs/icebergs-generic-reader-swapped-columns.md)
- [Time travel missed infinities once a float's name belonged to a double](bugs/infinities-were-missed-once-a-name-was-used-again.md)
- [Iceberg Java missed rows by manifests](bugs/java-missed-rows-by-manifests.md)
- [Manifests named instants as snapshots](bugs/manifests-named-instants-as-snapshots.md)
- [Files that mislead a client were served to it when they were too many to copy](bugs/misleading-files-were-served-when-too-many-to-copy.md)
- [Three readers got wrong rows where copies were affordable](bugs/more-readers-get-copies.md)
- [One appended NaN blocked a table](bugs/one-appended-nan-blocked-a-table.md)
- [One refusal let another statement pass](bugs/one-refusal-let-another-statement-pass.md)
- [One row's value let another row wipe](bugs/one-rows-value-let-another-row-wipe.md)
- [Plans got 500 from a server that was merely away](bugs/plans-got-500-from-a-server-that-was-away.md)
- [Plans left threads while a catalog hung](bugs/plans-left-threads-while-a-catalog-hung.md)
- [Plans of a followed table missed rows](bugs/plans-of-a-followed-table-missed-rows.md)
- [Polars applied position deletes to other files](bugs/polars-applied-deletes-to-other-files.md)
- [Polars failed on a shared delete file](bugs/polars-failed-on-a-shared-delete-file.md)
- [Polars failed on any filter](bugs/polars-failed-on-any-filter.md)
- [Polars, and Iceberg Java, read newer rows through an old handle](bugs/polars-read-through-an-old-handle.md)
- [PyIceberg could not list the entry of a delete file](bugs/pyiceberg-could-not-list-a-delete-file.md)
- [PyIceberg missed a NaN by manifests](bugs/pyiceberg-missed-a-nan-by-manifests.md)
- [PyIceberg missed a followed table's NaN and zeros](bugs/pyiceberg-missed-followed-nan-and-zeros.md)
- [PyIceberg skipped a row group of zeros](bugs/pyiceberg-skipped-a-row-group-of-zeros.md)
- [PyIceberg's infinite literal was refused](bugs/pyicebergs-infinite-literal-was-refused.md)
- [PyIceberg's overwrite of a path's 0 only appended](bugs/pyicebergs-overwrite-only-appended.md)
- [Python's client refused values of NumPy and pandas](bugs/python-refused-the-values-of-data-frames.md)
- [Readers got a manifest list that was cut short](bugs/readers-got-a-cut-manifest-list.md)
- [Iceberg's readers passed our missing manifests](bugs/readers-passed-our-missing-manifests.md)
- [Repair failed on a table that Iceberg cannot describe](bugs/repair-failed-where-iceberg-has-no-view.md)
- [Row lineage has no place in a plan](bugs/row-lineage-has-no-place-in-a-plan.md)
- [A table that was made again or restored reused snapshot ids](bugs/snapshot-ids-came-again.md)
- [Snapshots' own times led into a lost time](bugs/snapshot-times-led-into-a-lost-time.md)
- [Spark missed a negative zero in a path](bugs/spark-missed-a-negative-zero-in-a-path.md)
- [Spark took a linked file for a pruned one](bugs/spark-took-a-linked-file-for-pruned.md)
- [Spark's extension changed values in a user's Delta table](bugs/sparks-extension-changed-a-users-delta-table.md)
- [Spark's functions saw that an index's rows come in other partitions](bugs/sparks-functions-saw-an-indexs-partitions.md)
- [Spark's infinite literal failed](bugs/sparks-infinite-literal-failed.md)
- [Spark's other thread hid an unreported scan](bugs/sparks-other-thread-hid-an-unreported-scan.md)
- [Spark's purge deleted a followed table's source](bugs/sparks-purge-deleted-a-followed-source.md)
- [Statements whose reads leave no trace](bugs/statements-whose-reads-leave-no-trace.md)
- [Stock readers took values from damaged pages](bugs/stock-readers-took-values-from-damaged-pages.md)
- [The generic reader missed -0.0](bugs/the-generic-reader-missed-negative-zero.md)
- [The guard against an Iceberg table's data folder had gaps](bugs/the-guard-of-iceberg-folders-had-gaps.md)
- [Time travel lost the guards of a renamed column](bugs/time-travel-lost-the-guards-of-a-renamed-column.md)
- [A filter on an earlier snapshot met today's partitions](bugs/time-travel-met-todays-partitions.md)
- [Trino's insert starved on a busy table](bugs/trinos-insert-starved-on-a-busy-table.md)
- [Trino's plugin gave a struct of nulls for a null](bugs/trinos-plugin-gave-a-struct-of-nulls.md)
- [Trino's plugin hid a read](bugs/trinos-plugin-hid-a-read.md)
- [Trino's removal of orphans deleted live files](bugs/trinos-removal-of-orphans-deleted-live-files.md)
- [Spark's changelog is empty if it has no start and its end has expired](bugs/a-changelog-whose-end-has-expired-is-empty.md)
- [A late declared upsert took a newer row](bugs/a-late-declared-upsert-took-a-newer-row.md)
- [A PyIceberg scan read past its snapshot after a commit through its handle](bugs/a-pyiceberg-scan-read-past-its-handles-commit.md)
- [A statement with declared upserts brought a deleted row back](bugs/a-rewriting-statement-revived-a-deleted-row.md)
- [A row that Flink deleted stayed live](bugs/a-row-that-flink-deleted-stayed-live.md)
- [An incremental read by Java misses `-0.0`](bugs/an-incremental-read-misses-negative-zero.md)
- [An incremental read by Java swapped columns, and missed a UUID](bugs/an-incremental-read-swapped-columns.md)
- [An older Java handle, or one with no cookies, read newer rows](bugs/an-older-java-table-read-newer-rows.md)
- [Engines dropped an index's rows by false bounds](bugs/engines-dropped-an-indexs-rows-by-false-bounds.md)
- [Statements on indexes meant another table, field or index](bugs/engines-meant-another-table.md)
- [Flink could not read a compacted table](bugs/flink-could-not-read-a-compacted-table.md)
- [Flink ran two joins as one, and joined through words](bugs/flink-ran-two-joins-as-one.md)
- [Flink's files hide its deletes](bugs/flinks-files-hide-its-deletes.md)
- [Forked Python workers shared a connection](bugs/forked-python-workers-shared-a-connection.md)
- [Iceberg clients read a lost time of a resting table](bugs/iceberg-read-a-lost-time-of-a-resting-table.md)
- [`rebase-appends=false` missed a commit of the same session](bugs/no-rebasing-missed-a-commit-of-the-same-session.md)
- [Python let Arrow guess its columns](bugs/python-let-arrow-guess-its-columns.md)
- [Python refused a column of no times](bugs/python-refused-a-column-of-no-times.md)
- [Spark scanned in spite of `require-index`](bugs/spark-scanned-in-spite-of-require-index.md)
- [Iceberg's time travel missed a commit after a start with a fast clock](bugs/time-travel-missed-a-commit-after-a-fast-clock.md)
- [A test of Flink raced with its job](bugs/a-flink-test-raced-with-its-job.md)
- [Iceberg loads of a wide table filled a server](bugs/iceberg-loads-of-a-wide-table-filled-a-server.md)
- [Spark's cache brought a deleted row back](bugs/sparks-cache-brought-a-row-back.md)

## Imports, input and output

**Decisions**

- [A take-in by steps](decisions/a-take-in-by-steps.md)
- [A take-in reads footers](decisions/a-take-in-reads-footers.md)
- [An import keeps its footers](decisions/an-import-keeps-its-footers.md)
- [CSV that round-trips](decisions/csv-that-round-trips.md)
- [Input that could mean two things](decisions/input-that-could-mean-two-things.md)
- [Large imports beside writers](decisions/large-imports-beside-writers.md)
- [Paths and formats are never guessed](decisions/paths-and-formats-are-never-guessed.md)
- [Sums soon after a take-in](decisions/sums-soon-after-a-take-in.md)
- [Text that is not UTF-8](decisions/text-that-is-not-utf8.md)

**Bugs**

- [007 replaced 7 in an imported table](bugs/007-replaced-7-in-an-imported-table.md)
- [A broken page of numbers was imported](bugs/a-broken-page-of-numbers-was-imported.md)
- [A column of doubles was guessed as text](bugs/a-column-of-doubles-was-guessed-as-text.md)
- [A column with no value refused a folder](bugs/a-column-with-no-value-refused-a-folder.md)
- [A compacted file was overwritten and imported again](bugs/a-compacted-file-was-overwritten-and-imported-again.md)
- [A CSV with another header was read as a list](bugs/a-csv-with-another-header-was-read-as-a-list.md)
- [A declaration hid an earlier table's guesses](bugs/a-declaration-hid-an-earlier-tables-guesses.md)
- [A deletion took every cell of a JSON row for a value](bugs/a-deletion-took-every-cell-for-a-value.md)
- [A file's format was guessed from its content](bugs/a-files-format-was-guessed-from-its-content.md)
- [A new table's first file with durations got 503](bugs/a-first-commit-with-durations-got-503.md)
- [A flipped bit in an imported file gave another value](bugs/a-flipped-bit-in-an-import-gave-another-value.md)
- [A float condition was rounded](bugs/a-float-condition-was-rounded.md)
- [A guessed field of a struct lost its zeros](bugs/a-guessed-field-of-a-struct-lost-its-zeros.md)
- [A hash in a file's name passed the import's guard](bugs/a-hash-in-a-name-passed-the-import-guard.md)
- [A header with no letter or digit ran into the rows](bugs/a-header-of-signs-ran-into-the-rows.md)
- [A CSV header with no place for our mark was taken for ours](bugs/a-header-with-no-mark-was-taken-for-ours.md)
- [A CSV row that waited for its header was not counted](bugs/a-held-csv-row-was-not-counted.md)
- [A Java map wiped a field that it did not name](bugs/a-java-map-wiped-a-field.md)
- [A JSON number passed for text in a file of values](bugs/a-json-number-passed-for-text.md)
- [A large import still holds commits](bugs/a-large-import-still-holds-commits.md)
- [A later part of a commit wiped an earlier one](bugs/a-later-part-wiped-an-earlier-one.md)
- [A limited token read a dropped table's file](bugs/a-limited-token-read-a-dropped-tables-file.md)
- [A long imported key could not be deleted](bugs/a-long-imported-key-could-not-be-deleted.md)
- [A map lost the entries of a repeated key](bugs/a-map-lost-the-entries-of-a-repeated-key.md)
- [A missing locale changed keys](bugs/a-missing-locale-changed-keys.md)
- [A missing time of fastparquet became a date](bugs/a-missing-time-of-fastparquet-became-a-date.md)
- [A missing value changed a column's type, and the folder was refused](bugs/a-missing-value-changed-a-columns-type.md)
- [A name meant another column in an earlier snapshot](bugs/a-name-meant-another-column.md)
- [A named file that its table had removed was imported](bugs/a-named-file-that-its-table-had-removed-was-imported.md)
- [A new level of folders was passed over](bugs/a-new-level-of-folders-was-passed-over.md)
- [A partition of a Delta table was imported with its removed files](bugs/a-partition-of-a-delta-table-was-imported.md)
- [A question mark refused a prefix](bugs/a-question-mark-refused-a-prefix.md)
- [A range index of pandas became null](bugs/a-range-index-of-pandas-became-null.md)
- [A refused commit partitioned the table](bugs/a-refused-commit-partitioned-the-table.md)
- [A refused import left its table](bugs/a-refused-import-left-its-table.md)
- [A reordered import cannot be told from a rotten copy](bugs/a-reordered-import-cannot-be-told-from-a-rotten-copy.md)
- [A struct that lacked a field wiped it](bugs/a-struct-that-lacked-a-field-wiped-it.md)
- [A table was made without its guesses](bugs/a-table-was-made-without-its-guesses.md)
- [A file called .tsv got commas](bugs/a-tsv-file-got-commas.md)
- [A unit of durations was recorded for any field](bugs/a-unit-was-recorded-for-any-field.md)
- [A write dropped a new level of folders](bugs/a-write-dropped-a-level-of-folders.md)
- [A write of durations failed in an upgrade](bugs/a-write-of-durations-failed-in-an-upgrade.md)
- [A write through a link lost its path's value](bugs/a-write-through-a-link-lost-a-value.md)
- [A write wiped an added column](bugs/a-write-wiped-an-added-column.md)
- [A write wiped values that it did not mention](bugs/a-write-wiped-values-that-it-did-not-mention.md)
- [An earlier import lost its guesses with its first file](bugs/an-earlier-import-lost-its-guesses-with-its-first-file.md)
- [A table that an earlier release imported took 007 for 7](bugs/an-earlier-import-took-007-for-7.md)
- [An explicit refuse was ignored](bugs/an-explicit-refuse-was-ignored.md)
- [An import called a rewritten file taken](bugs/an-import-called-a-rewritten-file-taken.md)
- [An import kept part 9 over part 10](bugs/an-import-kept-part-9-over-part-10.md)
- [An import passed over a file that was given up](bugs/an-import-passed-over-a-file-that-was-given-up.md)
- [An import took a file before its rename](bugs/an-import-took-a-file-before-its-rename.md)
- [A repeated import trusted an equal footer](bugs/an-import-trusted-an-equal-footer.md)
- [An import was silent about files that it could not judge](bugs/an-import-was-silent-about-files-that-it-could-not-judge.md)
- [An imported file disagreed with its partition](bugs/an-imported-file-disagreed-with-its-partition.md)
- [An overwritten partition was imported beside its old rows](bugs/an-overwritten-partition-was-imported-beside-its-old-rows.md)
- [An upload wiped a column of paths](bugs/an-upload-wiped-a-column-of-paths.md)
- [Chance picked a row among many files](bugs/chance-picked-a-row-among-many-files.md)
- [Other programs' CSV lost apostrophes](bugs/csv-lost-apostrophes.md)
- [One duration became two numbers, by pandas' two engines](bugs/durations-from-two-pandas-engines.md)
- [Durations that came through `write` mixed units](bugs/durations-from-write-mixed-units.md)
- [Durations locked in a wrong unit](bugs/durations-locked-in-a-wrong-unit.md)
- [Durations mixed behind a first file of nulls](bugs/durations-mixed-behind-a-file-of-nulls.md)
- [Durations mixed in a column that was added](bugs/durations-mixed-in-an-added-column.md)
- [Durations of Spark mixed with those of pandas](bugs/durations-of-spark-mixed-with-those-of-pandas.md)
- [fastparquet's values that look like further folders were cut](bugs/fastparquet-values-that-look-like-folders.md)
- [fastparquet's values were cut at a slash](bugs/fastparquet-values-were-cut-at-a-slash.md)
- [Files of a first commit wiped each other](bugs/files-of-a-first-commit-wiped-each-other.md)
- [JSON dropped an entry of a map](bugs/json-dropped-an-entry-of-a-map.md)
- [Links and named files passed the checks of paths](bugs/links-and-named-files-passed-the-checks-of-paths.md)
- [Nanoseconds mixed with milliseconds inside structs and with no statistics](bugs/nanoseconds-mixed-inside-structs-and-with-no-statistics.md)
- [Nanoseconds mixed with milliseconds in a declared column](bugs/nanoseconds-mixed-with-milliseconds-in-a-declared-column.md)
- [Old imports and appended files escaped the guards](bugs/old-imports-escaped-the-guards.md)
- [Times of day from 0.1.0 mixed their units](bugs/old-times-of-day-mixed-their-units.md)
- [One commit merged sibling folders](bugs/one-commit-merged-sibling-folders.md)
- [One element of a list spoke for the others](bugs/one-element-of-a-list-spoke-for-the-others.md)
- [One INT96 time stopped an index](bugs/one-int96-time-stopped-an-index.md)
- [Ordinary folders were refused or got another type](bugs/ordinary-folders-were-refused-or-retyped.md)
- [Our own CSV asked for an option](bugs/our-own-csv-asked-for-an-option.md)
- [`--output` lost lines and modes](bugs/output-files-lost-lines-and-modes.md)
- [Partitions that were imported one by one lost their column](bugs/partitions-that-were-imported-one-by-one-lost-their-column.md)
- [Paths gave other values than their writer meant](bugs/paths-gave-other-values.md)
- [Polars' Int128 became bytes](bugs/polars-int128-became-bytes.md)
- [Quotes alone did not show whose CSV it was](bugs/quotes-alone-did-not-show-whose-csv-it-was.md)
- [Times of day that had all been replaced were refused for good](bugs/replaced-times-of-day-were-refused-for-good.md)
- [Sparse columns of Polars passed the guards](bugs/sparse-columns-of-polars-passed-the-guards.md)
- [Quotes, spaces and charsets were misread](bugs/text-files-were-misread.md)
- [Text was not read as the manual says](bugs/text-was-not-read-as-the-manual-says.md)
- [The guard of missing values raced a commit](bugs/the-guard-of-missing-values-raced-a-commit.md)
- [The old command put apostrophes into values](bugs/the-old-command-put-apostrophes-into-values.md)
- [Timestamps became nanoseconds beside milliseconds](bugs/timestamps-became-nanoseconds-beside-milliseconds.md)
- [Two dots after a link named another file](bugs/two-dots-after-a-link-named-another-file.md)
- [Types that only a note or a name shows](bugs/types-that-only-notes-show.md)
- [Files that could never be read got in](bugs/unreadable-files-got-in.md)
- [`--values-from` took the quotes of CSV for part of the values](bugs/values-from-took-csv-as-it-stood.md)
- [Write dropped the values in a path](bugs/write-dropped-the-values-in-a-path.md)
- [`write` refused a scan's JSON](bugs/write-refused-a-scans-json.md)
- [A dead row stopped an Iceberg import](bugs/a-dead-row-stopped-an-iceberg-import.md)
- [A whole number that ends in zero was refused](bugs/a-whole-number-that-ends-in-zero-was-refused.md)
- [Accepting missing files reached every folder](bugs/accepting-missing-files-reaches-every-folder.md)
- [An export lost a floating-point key](bugs/an-export-lost-a-floating-point-key.md)
- [An export lost `latest_by`](bugs/an-export-lost-latest-by.md)
- [An import believed a stale version hint](bugs/an-import-believed-a-stale-version-hint.md)
- [An import believed an export's old key](bugs/an-import-believed-an-exports-old-key.md)
- [An import left files out](bugs/an-import-left-files-out.md)
- [An import passed over an original that it could not see](bugs/an-import-passed-over-an-original-it-could-not-see.md)
- [The manual let an export delete a live table's files](bugs/the-manual-let-an-export-delete-live-files.md)
- [Two lines of values were read as one pair](bugs/two-lines-of-values-were-read-as-one-pair.md)
- [A cut export was imported as a plain folder](bugs/a-cut-export-was-imported-as-a-folder.md)

## Parquet and the formats of runs

**Decisions**

- [One key encoding, with nothing added to the last column](decisions/key-encoding.md)
- [Other writers' files](decisions/other-writers-files.md)
- [Our own Parquet pages](decisions/parquet-pages.md)
- [Parquet scans of a wide table killed the server](decisions/parquet-scans-of-a-wide-table.md)
- [Keeping the nanoseconds of INT96](decisions/keeping-the-nanoseconds-of-int96.md)

**Bugs**

- [A small, wide file took a request for each chunk](bugs/a-small-wide-file-took-a-request-for-each-chunk.md)
- [A flipped bit in an offset index gave another row's values](bugs/an-offset-index-gave-another-rows-values.md)
- [Lookups as Parquet were not counted](bugs/lookups-as-parquet-were-not-counted.md)
- [Parquet replies had optional map keys](bugs/parquet-replies-had-optional-map-keys.md)
- [Polars could not read our Parquet](bugs/polars-could-not-read-our-parquet.md)
- [Checking foreign values at import](bugs/values-that-a-footer-hides.md)
- [What fuzzing the parsers found](bugs/what-fuzzing-the-parsers-found.md)
- [A compaction dropped the nanoseconds of INT96 times](bugs/a-compaction-dropped-the-nanoseconds-of-int96.md)
- [The older of two INT96 times won](bugs/the-older-of-two-int96-times-won.md)

## Stores, damage and repair

**Decisions**

- [A backup of a running cluster](decisions/backup-of-a-running-cluster.md)
- [Every start with no running peer skips instants](decisions/every-cold-start-skips-instants.md)
- [Evidence before what cannot be undone](decisions/evidence-before-what-cannot-be-undone.md)
- [Telling that a data file is still the same](decisions/file-identity.md)
- [A visible object in the folder store must be durable](decisions/folder-store-durability.md)
- [Stores that limp](decisions/limping-stores.md)
- [How puts are sent to S3](decisions/s3-requests.md)
- [Stores that are away or lost](decisions/stores-that-are-away-or-lost.md)
- [Twins of what records deletes](decisions/twins-of-what-records-deletes.md)
- [Typed faults](decisions/typed-faults.md)
- [A listing ends where the store says](decisions/a-listing-ends-where-the-store-says.md)
- [A run never makes a backup worse](decisions/a-run-never-makes-a-backup-worse.md)

**Bugs**

- [A backup below a file was repeated](bugs/a-backup-below-a-file-was-repeated.md)
- [A repair that could not end held up settling](bugs/a-blocked-repair-held-up-settling.md)
- [A brief denial failed a build for good](bugs/a-brief-denial-failed-a-build.md)
- [A brief denial let a sound file be given up](bugs/a-brief-denial-gave-up-a-sound-file.md)
- [A catalog's endpoint was ignored](bugs/a-catalogs-endpoint-was-ignored.md)
- [A checkpoint that wrote many keys twice never committed](bugs/a-checkpoint-that-wrote-many-keys-twice-never-committed.md)
- [A cluster was started inside its store](bugs/a-cluster-was-started-inside-its-store.md)
- [A commit landed after its store was retired](bugs/a-commit-landed-after-its-store-was-retired.md)
- [A compaction lands in a blank store](bugs/a-compaction-lands-in-a-blank-store.md)
- [A copy of the main store deleted the live cluster's files](bugs/a-copy-of-the-main-store-deleted-live-files.md)
- [A node of another store, or of a copy, took live work](bugs/a-copy-of-the-store-took-live-work.md)
- [A copy passes for the original](bugs/a-copy-passes-for-the-original.md)
- [A copy takes the stores of a silent original](bugs/a-copy-takes-the-stores-of-a-silent-original.md)
- [A damaged checkpoint stopped a whole log](bugs/a-damaged-checkpoint-stopped-a-whole-log.md)
- [A brief denial of the cluster's own store failed a build](bugs/a-denial-to-workers-failed-a-build.md)
- [A digest was taken of rotten bytes](bugs/a-digest-was-taken-of-rotten-bytes.md)
- [A first start claims a mount point](bugs/a-first-start-claims-a-mount-point.md)
- [A followed table stayed damaged by a lost vector](bugs/a-followed-table-stayed-damaged-by-a-lost-vector.md)
- [A follower missed a slot that was lost at once](bugs/a-follower-missed-a-slot-lost-at-once.md)
- [A frozen main store blocked a takeover beside a separate log store](bugs/a-frozen-main-store-blocked-a-takeover.md)
- [A further store's key cannot be changed](bugs/a-further-stores-key-cannot-be-changed.md)
- [A file that the workers could read was given up](bugs/a-give-up-asked-no-worker.md)
- [A key lookup missed a live row after deletes were given up](bugs/a-key-lookup-missed-a-row-after-a-give-up.md)
- [A late draft or copy outlived a purge](bugs/a-late-draft-outlived-a-purge.md)
- [A file that S3 denies for good could not be given up](bugs/a-locked-file-could-not-be-given-up.md)
- [A lone registered file never got a digest](bugs/a-lone-registered-file-got-no-digest.md)
- [A lost file made settling read all its missed keys every minute](bugs/a-lost-file-made-settling-read-its-missed-keys-again.md)
- [A lost file slowed a table's builds](bugs/a-lost-file-slowed-builds.md)
- [One lost key set made a keyed table unreadable for good](bugs/a-lost-key-set-ended-a-table.md)
- [A lost layout was replaced by another](bugs/a-lost-layout-was-replaced.md)
- [A lost list hid replaced files from a purge](bugs/a-lost-list-hid-replaced-files.md)
- [A lost time reads the backup](bugs/a-lost-time-reads-the-backup.md)
- [A merge could take a lost history's receipt](bugs/a-merge-took-a-lost-historys-receipt.md)
- [A new node started a cluster on a mount point](bugs/a-new-node-started-on-a-mount-point.md)
- [A plain repair brought a deleted row back](bugs/a-plain-repair-undid-a-delete.md)
- [A profile's endpoint was taken for AWS](bugs/a-profiles-endpoint-was-taken-for-aws.md)
- [A repair did without a sound spare](bugs/a-repair-did-without-a-sound-spare.md)
- [A repair missed what cleanup had taken](bugs/a-repair-missed-what-cleanup-had-taken.md)
- [A repair reported a key set that had just been made again](bugs/a-repair-reported-a-key-set-just-made-again.md)
- [A repair took a late row for proof](bugs/a-repair-took-a-late-row-for-proof.md)
- [A repaired vector was dated too late](bugs/a-repaired-vector-was-dated-too-late.md)
- [A repeat undid the return to an earlier limit](bugs/a-repeat-undid-a-restored-limit.md)
- [A resting table's run is not rebuilt](bugs/a-resting-tables-run-is-not-rebuilt.md)
- [A restore could not choose its stores again](bugs/a-restore-could-not-choose-again.md)
- [The runbook's restore left a rotten object in place](bugs/a-restore-left-a-rotten-object.md)
- [A restore used instants again](bugs/a-restore-uses-instants-again.md)
- [A restored job missed its commit of the first release](bugs/a-restored-job-missed-its-commit-of-the-first-release.md)
- [A restored folder store was readable by all users](bugs/a-restored-store-was-readable-by-all.md)
- [A retirement woke no resting table](bugs/a-retirement-woke-no-resting-table.md)
- [A rotten delete file for Iceberg readers was never mended](bugs/a-rotten-delete-file-was-never-mended.md)
- [A rotten output lost its inputs](bugs/a-rotten-output-lost-its-inputs.md)
- [A second give-up killed the newer version of a row](bugs/a-second-give-up-killed-the-newer-row.md)
- [A second `cluster up` forgot `--store`](bugs/a-second-up-forgot-the-store.md)
- [A silent store held requests for minutes](bugs/a-silent-store-held-requests-for-minutes.md)
- [A slow upload through a proxy was given up again and again](bugs/a-slow-upload-was-given-up-again-and-again.md)
- [A snapshot of a disk passed for the main store](bugs/a-snapshot-passed-for-the-main-store.md)
- [A starting server exited as the canary changed](bugs/a-starting-server-exited-as-the-canary-changed.md)
- [A store went back to its canary](bugs/a-store-went-back-to-its-canary.md)
- [A timeout made a sound vector count as lost](bugs/a-timeout-made-a-vector-count-as-lost.md)
- [A trial took the live stores when only a worker had been upgraded](bugs/a-trial-took-live-stores-beside-an-upgraded-worker.md)
- [A worker that ran through a restore left a superseded row alive](bugs/a-worker-remembered-a-lost-history.md)
- [A write makes folders on the mount point](bugs/a-write-makes-folders-on-the-mount-point.md)
- [An added column kept a lost file lost](bugs/an-added-column-kept-a-lost-file-lost.md)
- [An emptied store was listed as empty](bugs/an-emptied-store-was-listed-as-empty.md)
- [A backup of several stores from 0.3.0 could not move](bugs/an-old-backup-could-not-move.md)
- [A descriptor from a backup led back to the old log](bugs/an-old-descriptor-led-back-to-the-old-log.md)
- [An old worker let unreadable text in](bugs/an-old-worker-let-unreadable-text-in.md)
- [An output that was not there was recorded](bugs/an-output-that-was-not-there-was-recorded.md)
- [An unmounted folder took commits](bugs/an-unmounted-folder-took-commits.md)
- [An upgrade from the first release lost rows](bugs/an-upgrade-from-the-first-release-lost-rows.md)
- [Both copies of a delete share a store](bugs/both-copies-of-a-delete-share-a-store.md)
- [Cleanup took the second copy of unsettled keys](bugs/cleanup-took-the-second-copy-of-keys.md)
- [Commits land in a blank store](bugs/commits-land-in-a-blank-store.md)
- [Deletes were given up on the server's word](bugs/deletes-were-given-up-on-the-servers-word.md)
- [Giving up a store deletes sound inputs](bugs/giving-up-a-store-deletes-sound-inputs.md)
- [Giving up the keys of rows undid later deletes](bugs/giving-up-keys-undid-other-deletes.md)
- [Iceberg clients stop while a store is away](bugs/iceberg-clients-stop-while-a-store-is-away.md)
- [A lost vector or shard of the delete log had no way out](bugs/lost-deletes-ended-a-table.md)
- [Lost keys cannot be given up as repair names them](bugs/lost-keys-cannot-be-given-up-as-repair-names-them.md)
- [Lost plain deletes have no second copy](bugs/lost-plain-deletes-have-no-second-copy.md)
- [Lost receipts had no way out](bugs/lost-receipts-had-no-way-out.md)
- [Lost block sums stayed lost](bugs/lost-sums-stayed-lost.md)
- [MinIO locks a slot while a put's body is on its way](bugs/minio-locks-a-slot-during-a-put.md)
- [MinIO with two pools let two conditional puts win](bugs/minio-with-two-pools-let-two-puts-win.md)
- [New deletes had their spare in memory](bugs/new-deletes-had-their-spare-in-memory.md)
- [No commit passes after the upload store is retired](bugs/no-commit-passes-after-the-upload-store-is-retired.md)
- [One quick reply throttled a worker for good](bugs/one-quick-reply-throttled-for-good.md)
- [One rotten object stopped all settling](bugs/one-rotten-object-stopped-all-settling.md)
- [Other S3 stores refused our requests](bugs/other-s3-stores-refused-our-requests.md)
- [Receipts were given up on the server's word](bugs/receipts-were-given-up-on-the-servers-word.md)
- [A repair deleted the only sound copy of compacted rows](bugs/repair-deleted-the-inputs-of-a-damaged-output.md)
- [A plain repair passed over rot](bugs/repair-passed-over-rot.md)
- [A repair refused a file that settling had left behind](bugs/repair-refused-a-file-that-settling-had-left-behind.md)
- [Restores that went unnoticed](bugs/restores-that-went-unnoticed.md)
- [Taking stores kept another from moving](bugs/taking-stores-kept-another-from-moving.md)
- [The command refused a rotating token file](bugs/the-command-refused-a-rotating-token-file.md)
- [The main store's listings went unprobed](bugs/the-main-stores-listings-went-unprobed.md)
- [Throttling failed a build for good](bugs/throttling-failed-a-build.md)
- [A node with wrong flags rewrote the layout](bugs/wrong-flags-rewrote-the-layout.md)
- [A backup called an unlisted object missing](bugs/a-backup-called-an-unlisted-object-missing.md)
- [A backup deleted its copy of what the store had lost](bugs/a-backup-deleted-what-the-store-had-lost.md)
- [A backup followed a store that had gone back](bugs/a-backup-followed-a-store-that-went-back.md)
- [A backup forgot the instant of a followed table's read](bugs/a-backup-forgot-the-instant-of-a-read.md)
- [A backup ignored the encryption that it was asked for](bugs/a-backup-ignored-its-encryption.md)
- [A backup never got past slow copies](bugs/a-backup-never-got-past-slow-copies.md)
- [A backup took rot, and kept it](bugs/a-backup-took-and-kept-rot.md)
- [A backup's descriptor cut off the further stores](bugs/a-backups-descriptor-cut-off-further-stores.md)
- [A backup's place that once filled stayed full](bugs/a-backups-full-place-stayed-full.md)
- [A cut backup had a checkpoint without its lists](bugs/a-cut-backup-lacked-its-lists.md)
- [A cut backup left rows under no name](bugs/a-cut-backup-left-rows-under-no-name.md)
- [A cut backup lost a table that was made again](bugs/a-cut-backup-lost-a-remade-table.md)
- [A repeated put hid a name from a listing](bugs/a-repeated-put-hid-a-name-from-a-listing.md)
- [A replacement character stopped a listing](bugs/a-replacement-character-stopped-a-listing.md)
- [A restore lost the times before a restart](bugs/a-restore-lost-the-times-before-a-restart.md)
- [A restore under a slow clock skipped nothing](bugs/a-restore-under-a-slow-clock-skipped-nothing.md)
- [A restored file lost its deletes](bugs/a-restored-file-lost-its-deletes.md)
- [Markers and request ids had no repair](bugs/markers-had-no-repair.md)
- [The restore command deleted a lake](bugs/the-restore-command-deleted-a-lake.md)
- [The steps for a lost slot deleted its fence](bugs/the-steps-for-a-lost-slot-deleted-its-fence.md)

## Cleanup, retention and erasure

**Decisions**

- [Cleanup lists and compares](decisions/cleanup-by-mark-and-sweep.md)
- [Index entries of erased rows, in files that stay](decisions/entries-of-erased-rows.md)
- [A purge that rewrites in proportion to the rows](decisions/erasure-in-proportion.md)
- [Erasure that says what it leaves, and imports that stay put](decisions/erasure.md)
- [Late puts that have no key](decisions/late-puts-that-have-no-key.md)

**Bugs**

- [A build restarted the period of erasure](bugs/a-build-restarted-the-erasure-clock.md)
- [A cut-off sequencer kept its table for 20 s](bugs/a-cut-off-sequencer-kept-its-table-for-20-s.md)
- [A damaged manifest failed every purge](bugs/a-damaged-manifest-failed-every-purge.md)
- [A deletion asks the index of another column](bugs/a-deletion-asks-the-index-of-another-column.md)
- [A deletion begins again and takes later rows](bugs/a-deletion-begins-again-and-takes-later-rows.md)
- [A deletion believes false statistics](bugs/a-deletion-believes-false-statistics.md)
- [A deletion ignored the options for its file of values](bugs/a-deletion-ignored-the-options-for-its-values.md)
- [A failed index kept the value of a path](bugs/a-failed-index-kept-a-paths-value.md)
- [A fast clock put off erasure](bugs/a-fast-clock-put-off-erasure.md)
- [A fast clock's last stamp held the horizon](bugs/a-fast-clocks-last-stamp-held-the-horizon.md)
- [A full store could not be cleaned](bugs/a-full-store-could-not-be-cleaned.md)
- [A creation that was given up left its later files for ever](bugs/a-job-that-was-given-up-left-files-for-ever.md)
- [A large merge put off erasure](bugs/a-large-merge-put-off-erasure.md)
- [A long job kept all the garbage that came after it](bugs/a-long-job-kept-all-garbage.md)
- [A punctual writer stopped all expiry](bugs/a-punctual-writer-stopped-expiry.md)
- [A purge did not ask the source](bugs/a-purge-did-not-ask-the-source.md)
- [A purge kept naming an unfinished file of metadata](bugs/a-purge-kept-naming-unfinished-metadata.md)
- [A purge left erased rows on an idle table](bugs/a-purge-left-erased-rows-on-an-idle-table.md)
- [A purge left files that clients cannot read](bugs/a-purge-left-files-that-clients-cannot-read.md)
- [A purge left values in paths](bugs/a-purge-left-values-in-paths.md)
- [A purge left the values of paths that no column took](bugs/a-purge-left-values-of-paths-that-no-column-took.md)
- [A purge misjudged originals and maps](bugs/a-purge-misjudged-originals-and-maps.md)
- [A purge missed a killed writer's file](bugs/a-purge-missed-a-killed-writers-file.md)
- [A purge missed a plan's copy from a lost history](bugs/a-purge-missed-a-lost-historys-copy.md)
- [A purge sets a build's progress back](bugs/a-purge-sets-a-builds-progress-back.md)
- [A build's progress passed its total, and then fell](bugs/a-builds-progress-passed-its-total.md)
- [A restart made instants young again](bugs/a-restart-made-instants-young-again.md)
- [A resting table kept its old versions](bugs/a-resting-table-kept-old-versions.md)
- [A resumed deletion has no author](bugs/a-resumed-deletion-has-no-author.md)
- [A running build kept erased values](bugs/a-running-build-kept-erased-values.md)
- [One wrong clock deleted the rows that a drop keeps](bugs/a-wrong-clock-deleted-a-drops-kept-rows.md)
- [An unreadable file kept later rows' index values](bugs/an-unreadable-file-kept-index-values.md)
- [`clean` freed nothing on a full store if the table had an index](bugs/clean-freed-nothing-beside-an-index.md)
- [Cleanup deleted another program's files](bugs/cleanup-deleted-another-programs-files.md)
- [Cleanup deleted the inputs of two lost compactions](bugs/cleanup-deleted-the-inputs-of-two-lost-compactions.md)
- [Cleanup trusted a rotten vector](bugs/cleanup-trusted-a-rotten-vector.md)
- [Cleanup went on with no checkpoint](bugs/cleanup-went-on-with-no-checkpoint.md)
- [Five things that cleanup lost sight of](bugs/five-things-that-cleanup-lost-sight-of.md)
- [An export in place kept bounds of UUIDs](bugs/in-place-exports-kept-uuid-bounds.md)
- [The rows that a drop kept could not be read after a long tail](bugs/kept-rows-could-not-be-read.md)
- [Manifests kept the deletes that had been given up](bugs/manifests-kept-the-deletes-that-were-given-up.md)
- [One wrong clock expired fresh history](bugs/one-wrong-clock-expired-fresh-history.md)
- [Restarts kept a client's uncommitted files](bugs/restarts-kept-uncommitted-files.md)
- [Short terms starved erasure](bugs/short-terms-starved-erasure.md)
- [The report forgot the first release's imports](bugs/the-report-forgot-the-first-releases-imports.md)
- [The report left out the log](bugs/the-report-left-out-the-log.md)
- [The report of a purge said to delete a live lake](bugs/the-report-said-to-delete-a-live-lake.md)
- [The status page kept old news](bugs/the-status-page-kept-old-news.md)
- [A plain repair expired all history during throttling](bugs/throttling-expired-all-history.md)
- [Values from JSON match nothing](bugs/values-from-json-match-nothing.md)
- [A purge advised compacting a followed table](bugs/a-purge-advised-compacting-a-followed-table.md)
- [`unerased` overlooked copies of slots](bugs/unerased-overlooked-copies-of-slots.md)
- [A disk cache kept a released file's erased rows](bugs/a-disk-cache-kept-a-released-file.md)
- [A frozen node's checkpoint lands after a purge](bugs/a-frozen-nodes-checkpoint-lands-after-a-purge.md)
- [A late checkpoint brought an erased value back](bugs/a-late-checkpoint-brought-an-erased-value-back.md)
- [A purge at level 5 left the disk caches](bugs/a-purge-at-level-5-left-the-disk-caches.md)
- [A purge erased the old version of a lost list](bugs/a-purge-erased-the-old-version-of-a-lost-list.md)
- [A purge left the digest of an erased key](bugs/a-purge-left-the-digest-of-a-peak.md)
- [A segment that was passed over kept its key](bugs/a-segment-that-was-passed-over-kept-its-key.md)
- [Copies from a backup outlasted a purge](bugs/copies-from-a-backup-outlasted-a-purge.md)
- [A partition accepted a missing file whose path was erased](bugs/a-partition-accepted-an-erased-path.md)

## Memory and scale

**Decisions**

- [A thousand machines: a try that gave no figure](decisions/a-thousand-machines.md)
- [Bounding memory by what is decoded](decisions/bounding-memory.md)
- [Faults and verification at 30 billion rows](decisions/faults-at-full-size.md)
- [Files in packed pages](decisions/files-in-packed-pages.md)
- [Idle followed tables rest](decisions/idle-tables-rest.md)
- [Limits on the way to a trillion rows](decisions/limits-on-the-way-to-a-trillion-rows.md)
- [One tree of accounts for the heap](decisions/one-tree-of-accounts-for-the-heap.md)
- [Tables that rest](decisions/resting-tables.md)
- [No import may end a server](decisions/room-for-files.md)
- [What broke as tables, commits and workers grew](decisions/scale-bottlenecks.md)
- [What limited 3 billion rows on separate machines](decisions/separate-machines.md)
- [The memory cases with ten times their rows](decisions/the-memory-cases-with-ten-times-their-rows.md)
- [What grew faster than the workers](decisions/what-grew-with-the-workers.md)
- [Where the job at full size lost its time](decisions/where-the-full-size-job-lost-its-time.md)
- [One owner for memory](decisions/one-owner-for-memory.md)

**Bugs**

- [A build waited for a cache's memory](bugs/a-build-waited-for-a-caches-memory.md)
- [A checkpoint held a part four times](bugs/a-checkpoint-held-a-part-four-times.md)
- [A file too large for the heap stopped all settling](bugs/a-file-too-large-for-the-heap-stopped-settling.md)
- [One file's deleted rows took up to 36 bytes of heap each](bugs/a-files-deletes-took-36-bytes-each.md)
- [A growing heap stopped the server](bugs/a-growing-heap-stopped-the-server.md)
- [A JSON body killed a server](bugs/a-json-body-killed-a-server.md)
- [A large Iceberg upsert ran a server out of memory](bugs/a-large-iceberg-upsert-killed-a-server.md)
- [A short listing held a whole folder](bugs/a-short-listing-held-a-whole-folder.md)
- [A task crowded itself out](bugs/a-task-crowded-itself-out.md)
- [A versioned bucket filled the sequencer's heap](bugs/a-versioned-bucket-filled-the-heap.md)
- [An import of large pages ran out of memory](bugs/an-import-of-large-pages-ran-out-of-memory.md)
- [Cleanup held a folder's names five times](bugs/cleanup-held-a-folder-five-times.md)
- [Cleanup ran out of memory while it read outputs](bugs/cleanup-ran-out-of-memory-reading-outputs.md)
- [Compacting many files ended the server](bugs/compacting-many-files-ended-the-server.md)
- [Deleting many files ended each sequencer](bugs/deleting-many-files-ended-each-sequencer.md)
- [Deletions through several servers ended them all](bugs/deletions-through-several-servers-ended-them.md)
- [Scans of huge values end a server that has cached large footers](bugs/huge-values-beside-cached-footers.md)
- [An import of large footers killed each server in turn](bugs/large-footers-killed-every-server.md)
- [Lists of files outgrew the heap](bugs/lists-of-files-outgrew-the-heap.md)
- [Lookups behind a slow store filled the heap](bugs/lookups-behind-a-slow-store-filled-the-heap.md)
- [Many deletes killed a worker](bugs/many-deletes-killed-a-worker.md)
- [One lookup killed every server](bugs/one-lookup-killed-every-server.md)
- [One request that outgrew the heap](bugs/one-request-that-outgrew-the-heap.md)
- [One row under an index on a list ended every worker](bugs/one-row-under-a-list-index-ended-every-worker.md)
- [Plans of a followed table filled the heap](bugs/plans-of-a-followed-table-filled-the-heap.md)
- [Routes died of their largest inputs](bugs/routes-died-of-their-largest-inputs.md)
- [Several tails filled a server](bugs/several-tails-filled-a-server.md)
- [Sorters together killed a worker](bugs/sorters-together-killed-a-worker.md)
- [Spare buffers filled the workers' heaps, and their pauses had them shunned](bugs/spare-buffers-filled-the-workers-heaps.md)
- [The cache outgrew its budget](bugs/the-cache-outgrew-its-budget.md)
- [Two lists in a plan ended a server](bugs/two-lists-in-a-plan-ended-a-server.md)
- [Uploads took more memory than they had claimed](bugs/uploads-took-more-than-they-claimed.md)
- [Waiting deletions held the heap](bugs/waiting-deletions-held-the-heap.md)
- [Writing a vector held its stored form](bugs/writing-a-vector-held-its-stored-form.md)
- [A wrong clock ended a purge's hour](bugs/a-wrong-clock-ended-a-purges-hour.md)
- [Allowed commits ended the sequencer](bugs/allowed-commits-ended-the-sequencer.md)
- [Allowed reads ended a server](bugs/allowed-reads-ended-a-server.md)
- [Builds and tails ended small nodes](bugs/builds-and-tails-ended-small-nodes.md)
- [A silent catalog ended a server by its threads](bugs/a-silent-catalog-ended-a-server-by-its-threads.md)
- [A throttled import ended after a minute](bugs/a-throttled-import-ended-after-a-minute.md)
- [An alteration ended the doubt of Spark's cache](bugs/an-alteration-ended-the-doubt-of-sparks-cache.md)
- [An estimate of a wide index ended a server](bugs/an-estimate-of-a-wide-index-ended-a-server.md)
- [Debt runs ended a server](bugs/debt-runs-ended-a-server.md)
- [Settling ended a small worker](bugs/settling-ended-a-small-worker.md)

## Nodes, failover and upgrades

**Decisions**

- [Access by table](decisions/access-by-table.md)
- [Lookups that go on through a failover](decisions/failover-at-peak-load.md)
- [Upgrading with no stop](decisions/feature-levels.md)
- [Handing a table over](decisions/handing-over.md)
- [Leaving a frozen server](decisions/leaving-a-frozen-server.md)
- [Migrating at open](decisions/migrating-at-open.md)
- [Nodes before 0.4.0 are refused](decisions/nodes-before-0.4.md)
- [A failure may be the worker's own](decisions/odd-workers.md)
- [No table runs below level 5](decisions/one-feature-level.md)
- [Passing the failover check](decisions/passing-the-failover-check.md)
- [Restarting every node under a backlog of writers](decisions/restarting-under-load.md)
- [Standing still for each write](decisions/standing-still.md)
- [Tokens and callers](decisions/tokens-and-callers.md)
- [Workers that die](decisions/workers-that-die.md)

**Bugs**

- [A busy sequencer won every race for the next slot](bugs/a-busy-sequencer-won-every-race.md)
- [A folder's hidden files broke its copy on S3](bugs/a-folders-hidden-files-broke-its-copy-on-s3.md)
- [A followed table on S3 stayed at level 5](bugs/a-followed-table-on-s3-stayed-at-level-5.md)
- [Behind one address, a frozen server held calls without end](bugs/a-frozen-server-held-calls-behind-one-address.md)
- [A gateway's 404 ended a starting node](bugs/a-gateways-404-ended-a-starting-node.md)
- [A hand-over failed running jobs for good](bugs/a-hand-over-failed-running-jobs.md)
- [A killed node left a ghost server for 0.3.0](bugs/a-killed-node-left-a-ghost-server.md)
- [A resting table refused its first index of words](bugs/a-resting-table-refused-its-first-index-of-words.md)
- [A resting table stayed at its level](bugs/a-resting-table-stayed-at-its-level.md)
- [A resting table was read below level 5](bugs/a-resting-table-was-read-below-level-5.md)
- [A revoked token still worked](bugs/a-revoked-token-still-worked.md)
- [A row that level 4 had dropped stayed missing](bugs/a-row-that-level-4-had-dropped-stayed-missing.md)
- [A sequencer without the main store kept its tables](bugs/a-sequencer-without-the-main-store-kept-its-tables.md)
- [A server could not turn a copy down while its main store was away](bugs/a-server-could-not-turn-a-copy-down.md)
- [A slow listing stopped a table](bugs/a-slow-listing-stopped-a-table.md)
- [A starting node exited at a gateway's maintenance page](bugs/a-starting-node-left-at-a-maintenance-page.md)
- [A stopping node lost counts of reads](bugs/a-stopping-node-lost-counts-of-reads.md)
- [A table at level 4 mixed units of time](bugs/a-table-at-level-4-mixed-units-of-time.md)
- [A worker's death counted against no task](bugs/a-workers-death-counted-against-no-task.md)
- [An Error ended a loop in silence](bugs/an-error-ended-a-loop-in-silence.md)
- [An exiting node said nothing](bugs/an-exiting-node-said-nothing.md)
- [A repeated delete was lost beside a worker of 0.3.0](bugs/an-old-worker-missed-a-revived-row.md)
- [An older worker could not read a deletion](bugs/an-older-worker-could-not-read-a-deletion.md)
- [An upgrade said that a table had differed](bugs/an-upgrade-said-that-a-table-had-differed.md)
- [Thousands of half-sent requests that closed together stalled `/health`](bugs/closing-connections-stalled-health.md)
- [`cluster up` took another cluster's server for its own](bugs/cluster-up-took-another-clusters-server.md)
- [`cluster down` on a copied folder stopped the original](bugs/down-on-a-copied-folder-stopped-the-original.md)
- [`/health` was well while no commit ended](bugs/health-was-well-while-no-commit-ended.md)
- [A table made in a server's first seconds got derived ids beside a running 0.3.0 server](bugs/ids-were-derived-beside-a-running-older-server.md)
- [Killed nodes left objects in `probe/peers/`](bugs/killed-nodes-left-their-proofs.md)
- [The Kubernetes workers could follow nothing](bugs/kubernetes-workers-could-follow-nothing.md)
- [Old levels held up reads and commits](bugs/old-levels-held-up-reads-and-commits.md)
- [One lost listing delayed a takeover](bugs/one-lost-listing-delayed-a-takeover.md)
- [The status page misled a first user](bugs/the-status-page-misled-a-first-user.md)
- [The status page showed another question's rows](bugs/the-status-page-showed-other-rows.md)
- [Two clusters started in one folder](bugs/two-clusters-started-in-one-folder.md)
- [Two guards refused what had worked](bugs/two-guards-refused-too-much.md)
- [Two sides of a partition fought over the panel](bugs/two-sides-fought-over-the-panel.md)
- [Urgent upkeep ran at low priority](bugs/urgent-upkeep-ran-at-low-priority.md)
- [What earlier releases left in the store](bugs/what-earlier-releases-left-in-the-store.md)
- [A dropped source stopped limited tokens](bugs/a-dropped-source-stopped-limited-tokens.md)
- [A limited token reached hidden rows and names](bugs/a-limited-token-reached-hidden-rows.md)
- [Some changes named no caller](bugs/some-changes-named-no-caller.md)

## Tests, benchmarks and the code

**Decisions**

- [A quick test loop](decisions/a-quick-test-loop.md)
- [A second look at tests that were changed](decisions/a-second-look-at-changed-tests.md)
- [A short manual](decisions/a-short-manual.md)
- [Auditing the history check](decisions/auditing-the-history-check.md)
- [The baseline](decisions/baseline.md)
- [Benchmarks that check every answer](decisions/benchmarks-that-check.md)
- [Assumptions checked against specifications](decisions/checked-against-specifications.md)
- [Checks that the fixes changed](decisions/checks-that-the-fixes-changed.md)
- [Faults of other systems](decisions/faults-of-other-systems.md)
- [Scripts that were ported or adapted](decisions/ported-scripts.md)
- [Promises and tests that gave way](decisions/promises-and-tests-that-gave-way.md)
- [Seams for the list of files and for index terms](decisions/seams-for-files-and-terms.md)
- [Simulating the real code](decisions/simulating-the-real-code.md)
- [Stacking the engine's packages](decisions/stacking-the-engine.md)
- [A benchmark of the customer's table](decisions/the-customers-benchmark.md)
- [The work that CI refused](decisions/the-work-that-ci-refused.md)
- [What a release is checked with](decisions/what-a-release-is-checked-with.md)
- [What replaced three deleted tests](decisions/what-replaced-three-deleted-tests.md)
- [What the fixes of losses cost](decisions/what-the-fixes-of-losses-cost.md)
- [What the guards cost](decisions/what-the-guards-cost.md)

**Bugs**

- [A fence ended a sequencer's gap, and hid a lost term](bugs/a-fence-ended-a-gap.md)
- [A history check lost a port while its node was down](bugs/a-history-check-lost-a-port.md)
- [A note of ages failed the erasure test](bugs/a-note-of-ages-failed-the-erasure-test.md)
- [A squash reverted five commits](bugs/a-squash-reverted-five-commits.md)
- [A test compiled beside other tests](bugs/a-test-compiled-beside-other-tests.md)
- [A test lost a witness before its last entry had landed](bugs/a-test-lost-a-witness-before-its-last-entry.md)
- [A test of closing passed by luck](bugs/a-test-of-closing-passed-by-luck.md)
- [A test of engines starved Spark's rewrite](bugs/a-test-of-engines-starved-sparks-rewrite.md)
- [A test of even ranges failed now and then](bugs/a-test-of-even-ranges-failed-now-and-then.md)
- [A test of floats depended on the order of files](bugs/a-test-of-floats-depended-on-the-order-of-files.md)
- [A test of many deletes timed out under overload](bugs/a-test-of-many-deletes-timed-out-under-overload.md)
- [A test of the migration raced with its read](bugs/a-test-of-migration-raced-with-its-read.md)
- [A test of priorities failed now and then](bugs/a-test-of-priorities-read-the-wrong-thread.md)
- [A test purged before the follower's record](bugs/a-test-purged-before-the-record.md)
- [What the history check found](bugs/bugs-found-by-history-check.md)
- [Bugs that the simulation found](bugs/bugs-found-by-simulation.md)
- [Most new guards against loss had no mutation](bugs/guards-against-loss-had-no-mutations.md)
- [Leads that got no fix](bugs/leads-that-got-no-fix.md)
- [Seeds that failed by chance](bugs/seeds-that-failed-by-chance.md)
- [Tests raced with a running node](bugs/tests-raced-with-a-running-node.md)
- [The failover check built its index only once](bugs/the-failover-check-built-only-once.md)
- [The judge misplaced a commit in doubt](bugs/the-judge-misplaced-a-commit-in-doubt.md)
- [The judge held a refusal against another try's parts](bugs/the-judge-read-another-trys-parts.md)
- [The judge wanted a snapshot of an empty deletion](bugs/the-judge-wanted-a-snapshot-of-an-empty-deletion.md)
- [The model's Delta had no witness](bugs/the-models-delta-had-no-witness.md)
- [The release check ran an example that had changed](bugs/the-release-check-ran-an-example-that-had-changed.md)
- [The simulation forgot what a repair expires](bugs/the-simulation-forgot-what-a-repair-expires.md)
- [The simulation misplaced a read of the latest instant](bugs/the-simulation-misplaced-a-read-of-the-latest.md)
- [The simulation took any pin for a build's cut](bugs/the-simulation-took-any-pin-for-a-cut.md)
- [Two checks forbade the repair of a missing vector](bugs/two-checks-forbade-the-repair-of-a-missing-vector.md)
- [Two errors hid their remedy](bugs/two-errors-hid-their-remedy.md)
- [What many seeds found](bugs/what-many-seeds-found.md)
- [A test read a cache's size too soon](bugs/a-test-read-a-caches-size-too-soon.md)
- [A test of two copies outlasted its command](bugs/a-test-of-two-copies-outlasted-its-command.md)
