# The failover check built its index only once

**Found by** a run of `bin/check-history failover`. Its faults stopped after the eleventh, and it got 400 for 177 creations of its index.

**Cause.** A request with no header can no longer create an index whose name was dropped. The check sent none, and it harms only a sequencer that is building. Its lookups also shared a generator between threads, and one probe died of that.

**Fix.** It sends `Tidemark-Request`, and draws its keys from a list. Its limits, load and schedule are as they were.

**Test.** The check itself, which fails if it makes too few faults.
