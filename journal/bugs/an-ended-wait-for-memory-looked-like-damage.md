# An ended wait for memory looked like damage

**Found by** a tester who read the change to deadlines. It was shown by a unit test only, and never on a running node. No release has it.

**Cause.** A scan of keys converts values into buffers, which may wait for memory as they grow. `KeyColumn` let a refusal of memory through, and took every other exception for a value that does not fit. Such a wait now also ends with `Deadline.Passed`. So a request whose caller had left, or whose minute was over, called a sound file damaged, or marked a sound included value as unreadable.

**Fix.** No `unavailable` error is taken for a fault of a value.

**Test.** `CoveringScanTest.anEndedWaitForMemoryIsNoFaultOfAValue` fails each claim of a scan in turn. Both its cases failed before the fix.

**Elsewhere.** `FileMap.decode` also reports an ended wait as damage, but a read then only does without that map for a while. The other decoders that catch every exception, as far as they were read, take no memory inside that block.

**Cost.** None.
