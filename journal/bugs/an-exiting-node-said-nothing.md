# An exiting node said nothing

**Found by** CI, where `ErrorsInTheBackgroundTest` failed once after many passes: the node exited with the right status and an empty log.

**Cause.** While one thread starts SLF4J, the messages of others are only queued. The handler of an `Error` logged and halted, so an `Error` in a node's first moments left no word of why.

**Fix.** The handler writes to standard error itself.

The test had a second race. Running its program in a loop, meant to confirm the first cause, hung at the first try: Awaitility puts back the handler of uncaught exceptions that it found, even when told to catch none,
and so removed the node's. The program now waits with a plain loop.

**Cost.** That one message has no date and no level.

**Test.** `ErrorsInTheBackgroundTest.aNodeSaysWhyItExitsEvenWhileItsLoggerIsStarting` holds the logger in its start, and fails every time without the fix.
