# One lookup killed every server

Outside tests of the clients and of indexes found it. A lookup of 22,000 rows with 100 KB of text each ended the worker with
`OutOfMemoryError`, then the server that took over its fetch, and then the next server as the command resumed. A hundred scans at
once of a file whose page inflates to 36 MB ended a server too.

**Cause.** A batch was sized by its files' compressed average row. Each reader of a file had 48 MiB that nobody added up.

**Fix.** `ReadBudget` is the one count of what scans and lookups hold, and each answer has a `ReadRoom` in it, with a part for each
batch, file and row group. Closing a room gives back its parts, so the reads ahead of an abandoned answer end at their next page.

- `Portions` fetches a batch in portions of at most 16 MiB of decoded rows. One that overflows is dropped, and a quarter of it is tried.
  One row has no such limit. A worker fails a fetch of over 32 MiB, and the server then finds the size that fits.
- The budget never waits, since readers that waited while holding memory could wait for each other. An answer that is refused even
  one row or one file gives back everything, and resumes after its last row, as it does after a cleanup. It is then *frugal*: it reads nothing
  ahead, and has portions of 1 MiB. Eager answers may fill a quarter of the heap, frugal ones three eighths, and small ones a sixteenth more.

**Cost.** An answer under 256 KiB shares no counter. Rows of over 1.5 KB come in smaller portions than before, and only a batch's first
portion is read ahead. An overflow wastes up to 16 MiB of decoding. A frugal answer stays so, and a scan that resumes decodes its file from the start.

**Tests.** `CountedMemoryTest` and `ReadBudgetTest`.

**Left.** Background readers still only ask the JVM for room (`HeapRoom`). A stalled client keeps its answer's room until it is cut off
for another share or times out. A row's text on its way out, and a Parquet reply's row group, are still estimates.
