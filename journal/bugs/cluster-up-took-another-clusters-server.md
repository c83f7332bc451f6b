# `cluster up` took another cluster's server for its own

**Found by** a test of late requests, by accident, while several clusters were starting on one machine.

**How it showed.** `cluster up` succeeded, and the next command made a table in somebody else's cluster.

**Cause.** Ports are chosen before the nodes start. Another cluster took one in between, and its `/health` answered before our node had failed to bind.

**Fix.** `/health` names its process in a header, and a node counts as started only if that is the process that was launched. A node that loses its port now fails the command.

**Cost.** None.

**Test.** `LocalClusterTest.aNodeIsNotTakenForStartedBecauseAnotherAnswersAtItsPort`.
