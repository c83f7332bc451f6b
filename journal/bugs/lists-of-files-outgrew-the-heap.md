# Lists of files outgrew the heap

**Found by** an outside test of large tables (`tables/01`, `05`, `07` and `08`).

**How it showed.** A server of 192 MiB held 300,000 files with ease. A deletion of old days ended it, and then each sequencer that took the deletion up. `compact` ended it too. A keyed table of 160,000 files was never settled, and importing one in parts ended the server.

**Cause.** A packed file takes 50 bytes and an unpacked one over ten times that. Each of these jobs unpacked all that it touched at once.

**Fix.** They go by steps of a thirty-second of what the heap can list.

- A deletion's last record no longer unpacks the files that it removes. Their page notes the removal in a bit set, until it is packed again or they expire. That is a new field of feature level 5. Packing the page again inside the record was the other option, but it would hold the lock for as long as encoding all those files takes.
- A file that keeps some of its rows still gets a vector of its own in that record. So a deletion that would change more such files than the heap holds, at 4 KiB each, gets `too_large` as soon as its search has found that many. Below level 5 whole files count too.
- A requested compaction and a purge take one stretch of ids after another. A background round looks at one step's candidates, with the earliest deadlines of erasure.
- Settling keeps ids, sifts a step at a time, and takes at most 20,000 parts into a round. It counted commits before, and an import is one commit.
- The repairs of sums and of lost deletes, and the search for a compaction's inputs, list only what they need.

**A wrong guess.** I took `tables/08` for settling's list, as its finder had. It still failed at part 11 with that list gone. A histogram of the heap showed [the cache](the-cache-outgrew-its-budget.md).

**Cost.** A requested compaction of more candidates than one step waits for each step's slowest task, and leaves up to one small file for each step. In 8 GiB a step is 200,000 files.

**Left.** An own table's manifests, and a plan that no index narrows, still list all files, and are refused past the stated limit.

**Tests.** The command line's `ManyFilesTest` runs every command on 104,000 files in 128 MiB. `FileSetTest` compares pages that have removals with a plain list. The mutation is `removed-while-packed`. No run of 300 seeds noticed it, since it takes a deletion of a whole packed file while that very page is packed again. So it names a scripted test, `FileSetTest.aRemovalOutlastsAPageThatWasPackedBeforeIt`.
