# A history check lost a port while its node was down

**Found by** the history check with a lost store, at seed 732891, beside other checks and local clusters. Its only worker was killed as planned, and could not start again: "Cannot listen on 127.0.0.1:14543: Address already in use". The clients then gave up.

**Cause.** The check looked for a free port once and let it go. While its node was down, any other run's search could take it. We did not see which one did. CI runs three checks side by side, so it could fail in this way.

**Fix.** The socket that found the port stays bound, and lets only a listener share it. The faults, the workload and the judge are unchanged.
A program that searches by listening can still take such a port, but CI runs none beside these checks.

**Test.** `test_a_port_stays_taken_while_its_node_is_down`, which failed before the change.
