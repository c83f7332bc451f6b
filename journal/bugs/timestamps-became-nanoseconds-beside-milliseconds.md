# Timestamps became nanoseconds beside milliseconds

An outside test found it (`journey/17`). Timestamps with nanoseconds fitted any `long`.

**Fix.** They fit only a declared one.

**Test.** `UnclearInputTest.timestampsBecomeNumbersOnlyInADeclaredColumn`.
