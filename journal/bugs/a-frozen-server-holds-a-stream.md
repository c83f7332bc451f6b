# A frozen server holds a stream for 10 s

**Found by** an outside test of the Java client. It is open, and `operator/70` shows it.

**How it shows.** A server freezes in the middle of a scan. The iterator stands still for about 10 s, and then goes on from another server with the right rows.

**Cause.** After the first row, `Servers.attempt` waits for a fixed `STREAM_SILENCE`, whether or not another server answers.

**Why it is open.** No fix was tried. The stream could leave as early as a waiting call does. But a resumed read fetches all that it has given out again, and a download cannot always resume. A short pause of a server would then restart or end long reads, and that trade needs a test under load.
