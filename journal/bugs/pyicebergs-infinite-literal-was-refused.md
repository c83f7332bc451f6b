# PyIceberg's infinite literal was refused

An outside test filtered by `w < inf`, and got "Cannot parse missing field: value".

**Cause.** PyIceberg sends infinity as null.

**Fix.** The sign is lost, so the condition gives way to one that excludes no row (`InfiniteLiterals`). PyIceberg tests the rows with its own filter.

**Cost.** Such a condition uses no index.

**Test.** `test_infinite_literals` in `interop/pyiceberg`.
