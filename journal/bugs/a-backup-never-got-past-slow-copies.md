# A backup never got past slow copies

**Found by** a tester, with `specs/02`. A bucket that says nothing during a copy took over 20 s for the copies under way. None ended in eight minutes.

**Cause.** Up to 64 copies shared the store's rate, each had the socket's 20 s, and a time-out did not lead to passing the bytes through.

**Fix.** The server must read every byte to check it, so it now writes those bytes too, and asks for no copy.

**Test.** The script. No test of the project's has a slow copy, since no backup asks for one.

**Cost.** See [the rot that it kept](a-backup-took-and-kept-rot.md).
