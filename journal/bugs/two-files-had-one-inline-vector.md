# Two files had one inline vector

The history check found a deleted row in one read of 926 on a Delta table. No release had this.

One commit deleted the same position in two files, so both got the same inline vector, whose text stands in for a location. A step's evidence kept what it read by location, slice and provenance, and so kept only one of the two.
The other file's row stayed, until its next vector did not fit the count and the whole table was compared. The simulation's vectors each have a location of their own.

**Fix.** Evidence goes by the whole entry, which names the data file. So it does for equality deletes, whose entry names their columns.

**Test.** `DeltaFollowingTest.twoFilesThatGetTheSameInlineVectorBothLoseTheirRow`.
