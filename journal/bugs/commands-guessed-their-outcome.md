# Commands guessed their outcome

With one frozen server, an outside test of the clients saw `table create` report success for an old table, and `table drop` for a misspelt name. An import whose reply was lost said that its own table already existed.

After an attempt in doubt, the client took `exists` or `not_found` for its own success if the columns matched, and an import did not even do that. Now all attempts of a creation carry one random `Tidemark-Request`. It becomes the index's request id or the end of the table's id, so the server knows its own work and `exists` is true. A drop counts as done only if the call had seen its target. It costs one more look at the catalog for each creation. A server of 0.3.0 ignores the header, so a repeat that meets one can get `exists` for its own table.

Tests: `RepeatedRequestsTest.theCopiesOfACreationMakeOneTableOrIndex`, `FailoverTest.aTableThatExistsIsNotTakenForTheWorkOfALostAttempt` and `aDropOfWhatWasNeverThereFailsEvenAfterALostAttempt`.
