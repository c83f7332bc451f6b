# A checkpoint that wrote many keys twice never committed

**Found by** an outside test with stock Flink, which upserted 400,000 keys twice within one checkpoint.

**How it showed.** The commit was refused as too large, and so was each restart from that checkpoint. The table stayed empty.

**Cause.** `KeyDeletes` holds each key whose latest row so far is deleted by position, and gave up at 64 MiB, although later rows would have removed them all.

**Fix.** Keys that do not fit are split in two by a checksum, again and again, and each share is worked out by itself. The bound on memory is the same.

**Cost.** A commit that was refused before now reads its key columns a few times for each 300,000 such keys. Others pay one checksum for each key if they have position deletes. The refusal remains above about a billion keys.

**Test.** `StreamingWriteTest.aCommitMayReplaceAndDeleteMoreOfItsOwnRowsThanAServerHoldsAtOnce`.
