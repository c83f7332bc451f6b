# Settling ended a small worker

**Found by** the full audit. A worker of 256 MiB ran out of heap while it settled millions of upserted keys beside four indexes, and again after each restart. The stacks were those of `SettleRange` in `DeleteLogWriter`.

**Cause.** Tasks of settling take no slot, so at least two run at once, and their keys were in no account. Each holds up to half a million in several forms.

**Fix.** `ShuffleKeys`, `SettleRange` and `ScanUnindexedKeys` take a turn in `SETTLING` for 160 bytes a key. `ShuffledRows` sizes its buffer once, and `DeleteLogWriter` lets go of each form as it makes the next.

**Test.** The full audit's table of many rows, without its reads, ran out of heap before the fix and not after it, once each. A script with six million unsettled keys and one index passed before the fix too, so it was dropped. The audit in CI is too small to show it.

**Cost.** A worker of 256 MiB runs one of the largest tasks at a time, and one of 768 MiB three.

**Open.** A key with very many rows still gathers up to two million deletes outside that estimate.
