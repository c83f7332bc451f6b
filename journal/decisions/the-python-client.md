# The Python client

Scripts used `requests` on one address, so they had no failover, and their repeats lacked the headers that make a late copy harmless.

**urllib3 and tenacity.** httpx's newest package was still 0.28.1, and `requests` adds nothing that this needs. urllib3's own retries stay on one host.

**Only Arrow.** JSON would need a second parser of our types. pyarrow is a large dependency, but those who use a lake have it. One key takes 2.5 ms at the median on a busy machine, and 518,000 streamed rows cost the client 0.04 s of CPU.

**An end is always a cut.** pyarrow takes the end of a file between two messages for the end of the stream, and a proxy may turn a killed server's reply into just that. It never reads past the closing mark, so the client treats any short read as a failure. A test cuts a reply at every eighth byte.

**Resuming, not paging, for large answers.** Pages in address order would search the index again for each. A stream asks again at its instant and skips what it gave out, under a checksum, as the Java client does.

**Repeats.** Sending the first attempt's `Tidemark-Seen` every time would be safe, but any other change of the table would then fail the call. So each attempt reads the table, and stops if its index was dropped or replaced.

**Left out.** The Java client probes a silent server and leaves it within a second. This one waits for its time-out, and then stays with the next server. It does not write.

A process that gives a reader to DuckDB with a `LIMIT` hung when it ended. So did one with a plain generator and none of our code, with pyarrow 25 and DuckDB 1.5.1.
