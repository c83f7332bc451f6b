# A timeout made a sound vector count as lost

**Found by** the simulation, at seed 19291. Seeds 24910, 69523 and 74598 of the same code failed too, and pass with this fix alone.

**How it showed.** A plain `repair` ran while reads of one deletion vector failed for 18 s. It made the vector again and expired all earlier instants, though the vector was sound and came back.

**Cause.** The guard against this asked whether the last failure's text had the words "Cannot read". The server's last look fell into a short partition, and failed in other words. Real stores mostly use those words, but an unmounted folder does not.

**Fix.** The verdict "its store keeps failing to give it" has a type of its own, and the guard asks for that type. The other places that match those words take an unknown failure for an outage, which is the safe side.

**Cost.** None.

**Test.** `UnreadableObjectTest.aPlainRepairExpiresNothingIfItsLastLooksAtAVectorGetNoReply`, and the seed.
