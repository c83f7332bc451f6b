# A guessed field of a struct lost its zeros

An outside test found it (`journey/06`). Spellings were checked only in top-level columns.

**Fix.** `TextReading` checks them at every depth, and conditions go by the column around their field.

**Test.** `UnclearInputTest.aPaddedNumberFitsNoGuessAtAnyDepthOrFromAnyFormat`.
