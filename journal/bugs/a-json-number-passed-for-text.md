# A JSON number passed for text in a file of values

**Found by** an outside test of the command. A deletion of `{"zip": 501}` succeeded, and the rows of `00501` stayed. Every other entrance refuses such a number, whose zeros are already lost.

**Cause.** The command sent each value as text, in order not to round it.

**Fix.** It sends the number as it was written, so the server's one rule applies. It costs nothing.

**Test.** `UnclearInputTest.aDeletionTakesFromJsonOnlyWhatIsSurelyAValue`. Two cases of `ValuesFileTest` now expect the same digits as a number.
