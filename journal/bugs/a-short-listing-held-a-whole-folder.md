# A short listing held a whole folder

**Found by** looking for why `ManyFilesTest` once lost its server of 128 MiB, at `compact --purge`. That run left no heap, so its own cause is not proved. A passing run reached 112 MB after a full collection, so any passing load can end it.

**How.** With 112 MiB the server died in a deletion, and its heap had 95,512 entries of one `FolderListing`.

**Cause.** A listing of a folder on a disk read and sorted all its names, whatever its limit. `uploads/` had 98,802. By reading, the caller was cleanup, which asks for 4,097 names just to learn that a folder is long enough for a worker. It runs by the clock, and so meets another command in each run.

**Fix.** A listing keeps only a folder's first names, a few times its limit. If those run out, as when they are empty folders, it begins again with eight times the room. Going on with a second read of the folder would be cheaper, but could miss both an object and its successor.

**Tests.** `FolderListingTest`, which lists 10 of 40,000 files in a heap of 20 MiB.

With that fix the server died again, [of a checkpoint](a-checkpoint-held-a-part-four-times.md).
