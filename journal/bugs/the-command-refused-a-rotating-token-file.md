# The command refused a rotating token file

**Found by** a tester of the operator's tools. While the cluster's token was being rotated, jobs that shared the nodes' file ended with "Invalid token".

**Cause.** The command took the whole file for one token.

**Fix.** It reads the file with the nodes' own code, and sends the first token. So comments and a byte order mark work too.

**Cost.** None.

**Test.** `ConnectionTest`.
