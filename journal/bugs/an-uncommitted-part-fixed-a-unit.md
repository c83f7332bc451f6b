# A part that was never committed fixed a unit

**Found by** an outside test of the manual's caveats (`caveats/40`). After an upload in seconds that was thrown away, an empty table refused milliseconds for good.

**Cause.** A part kept no unit, so the upload recorded it.

**Fix.** The part's sidecar names its units. The sequencer holds a commit's parts to each other and to the table, and puts a first unit into the commit's own record. The upload still checks, to tell the writer early. Letting the owner reset the unit would have raced the parts in flight.

**Cost.** One record less for a first upload, and one request more for the command's files with durations. Below feature level 5 the upload still records the unit, as does a library's `POST T/durations`.

**Test.** `UnclearInputTest.onlyACommitFixesAUnit`.
