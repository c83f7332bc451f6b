# A slow upload through a proxy was given up again and again

**Found by** a tester of [the fix for frozen servers](a-frozen-server-held-calls-behind-one-address.md). For a minute after any server had left, an upload through a buffering proxy was abandoned every 2.5 s until the command failed.

**Cause.** While the proxy reads, no server has the call, and the socket's buffer hides the progress. A silent server made that look like a lost call at each attempt.

**Fix.** Only a call's first loss is judged quickly. Later attempts get the whole patience.

**Cost.** Such an upload is still sent twice. A call that meets two frozen servers in a row waits for its patience.

**Test.** `OneAddressTest.aCallThatAProxyIsSlowToPassOnIsGivenUpOnlyOnce`.
