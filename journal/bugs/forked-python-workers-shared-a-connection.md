# Forked Python workers shared a connection

**Found by** a tester, with `forks/03` and `01`. A client made one call, and the process then forked, as `multiprocessing.Pool` does on Linux. Of 359 acknowledged rows 7 were not in the table, and most lookups gave another key's row.

**Cause.** Each child inherited the pool's open socket, and whichever read first took a reply. So a worker committed another's part. Only a docstring said that a child needs its own client.

**Fix.** `Connections` gives each process a pool of its own, by its id. A `Reply` refuses to be read in another process, so an open stream rejoins there as after a failure. A child neither drains nor closes what it inherited: draining takes the parent's bytes, and closing takes locks that a thread may have held at the fork. `os.register_at_fork` was the other way, but a fork from C need not run it.

The same tester read that a commit raised a later attempt's error, such as `unauthorized`, though an earlier attempt may have committed. A caller would then write the rows again under a new id. That is now `unavailable`, with the later error in its text. Other changes keep the later error, since repeating them doubles nothing.

**Cost.** One `getpid` for each request and read.

**Tests.** `test_forked_processes_share_a_client_and_an_open_stream` and `test_a_refused_repeat_of_a_commit_leaves_its_outcome_unknown`.
