# Polars' Int128 became bytes

**Found by** an outside test of clients. An import made the column `binary` and said nothing.

**Cause.** Polars stores 16 bare bytes, and only Arrow's note calls them a number.

**Fix.** A new table refuses it, as it does an interval. No decimal holds all its values, and Iceberg readers would see bytes in the file. A declared `binary` still takes it.

**Cost.** One more pass over Arrow's note in each footer.

**Test.** `RareInputTest.anIntegerOf128BitsBecomesBytesOnlyIfDeclared`.
