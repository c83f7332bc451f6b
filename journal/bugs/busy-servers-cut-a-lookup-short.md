# Busy servers cut a lookup short

**Found by** `bin/check-history failover --store s3`, which [gave no verdict](../decisions/bursts-at-a-small-store.md#the-failover-check-gave-no-verdict) before. Lookups failed with "cut short (it has stopped answering)". In [our run](../runs/locked-steps-and-failovers-on-busy-cores.md) two did so before the first fault.

**Cause.** The Java client gave those replies up by itself, with two mistakes.

- It leaves a server that misses a probe of 600 ms while another answers. That counted as one of a reply's three tries, so three busy servers in turn made a sound read fail.
- Any failed attempt marked its server as silent, also a lookup that had left after 100 ms. Every other call that waited there then left too, and was done again elsewhere. This one was found by reading.

**Fix.** A reply's last try stays with its server, unless that shows no sign of life for 10 s. A waiting call leaves only a server that has itself missed a probe. New calls still avoid one whose last attempt failed.

**Cost.** A read that meets a frozen server on its third try at one place waits 10 s, and then fails as before.

**Test.** `FailoverTest.aReadEndsThoughEachServerIsTooBusyForProbesWhileItWorksOnIt`, which fails with the same message without the fix. The second change has no test of its own, since only a race of 500 ms shows it.
