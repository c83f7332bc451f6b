# A table was made without its guesses

**Found by** an outside test of the command. A proxy failed just after `table create --from` had made the table. The repeat said that it existed, and a later file's id `007` replaced the row of `7`.

**Cause.** A second request noted which types were guesses. Without that note they count as declared.

**Fix.** The creation takes `guessed`, so the note is in the table's first record. That saves a request. Against a server of an earlier release the command still needs two.

**Test.** `UnclearInputTest.aTableHasItsGuessesFromItsFirstInstant` covers the request. That the command uses it was shown by the outside script.
