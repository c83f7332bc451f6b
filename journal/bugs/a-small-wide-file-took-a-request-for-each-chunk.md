# A small, wide file took a request for each chunk

**Found by** a tester of the fixes to memory. No release had it.

**How it showed.** With 20 ms of latency, a commit of four files of 1.4 MB and 1,000 columns got 503 three times and took 61 s. Release 0.3.0 took 0.6 s.

**Cause.** Every page of a small file is checked at its commit, one chunk after another, and only a commit's first 4 MiB were fetched whole.

**Fix.** A small file with a footer of over 16 KiB is fetched whole, inside its turn, which counts those bytes. One with a smaller footer has a few hundred chunks at most.

**Cost.** Up to 4 MiB for each such file that is being checked.

**Test.** `WideFilesTest.aSmallFileIsCheckedInAFewRequests`.
