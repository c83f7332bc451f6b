# `cluster up` took another cluster's server for its own

**Found by** a test of late requests, by accident, while several clusters were starting on one machine.

**How it showed.** `cluster up` succeeded, and the next command made a table in somebody else's cluster.

**Cause.** Ports are chosen before the nodes start. Another cluster took one in between, and its `/health` answered before our node had failed to bind.

**Fix.** `/health` names its process in a header, and a node counts as started only if that is the process that was launched. A node that loses its port now fails the command.

**Cost.** None.

**Test.** `LocalClusterTest.aNodeIsNotTakenForStartedBecauseAnotherAnswersAtItsPort`.

A start could still fail with "Address already in use", as `ReadmeTest` did beside many other clusters. A port is free from its choice until its node has started, which takes seconds. A plan now holds the UDP port of the same number meanwhile. A lingering TCP connection also worked here, but whether a node may bind over one depends on the kernel.
