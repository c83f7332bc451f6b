# A retirement woke no resting table

**Found by** reading, and then shown in the simulation. A resting table's deletes kept only one copy after a retirement, until its next visit, which can be a day later.

**Cause.** Only a sequencer mends, and nothing called for one.

**Fix.** Once all servers know of a retirement, one makes every entry of the wake schedule due. It then writes `catalog/@called/retired-N`, so that a restart wakes nothing again. No table goes to rest before it has looked for what is lost.

**Cost.** One takeover of each table for each retirement.

**Test.** `SeveralStoresTest.aRetirementWakesARestingTableOnce`.
