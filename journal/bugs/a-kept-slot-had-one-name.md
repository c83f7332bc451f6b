# A kept slot had one name

**Found by** a tester who followed a lead (`suspects/05`). A sequencer was killed between the two puts of a slot. Its successor kept the slot and acknowledged the commit's repeat. The loss of that one object then damaged the table.

**Cause.** A takeover took the last slot under either name, and nobody wrote the other.

**Fix.** A successor, or a reader that seals the log, first puts a second copy under a new name, and sees both in a listing. The missing name is not used, since its own put may still land. Nodes of 0.6.0 do not see that copy.

**Cost.** Four requests in turn, only in such a takeover.

**Test.** `TermsTest.aSuccessorCopiesALastSlot…`, the mutation `kept-slot-copied`, and the model's `WITHOUT_SECOND_COPY`.
