# A column of doubles was guessed as text

An outside test found it (`journey/11`). The guess knew neither `1e-05` nor `NaN`.

**Fix.** It takes both, and the infinities. `12E5` stays text, since it may be a code. A key in JSON, which could be a `double` and so merge large ids, is now a decimal.

**Test.** `ColumnGuesserTest`.
