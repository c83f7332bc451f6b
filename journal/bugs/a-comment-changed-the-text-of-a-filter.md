# A comment changed the text of a filter

**Found by** giving `tidemark query` 144 filters that DuckDB also answered, and then 60,000 random pairs of texts and every word that the parser knows. No release had these bugs, and filters in JSON never did.

| Filter | What happened |
| --- | --- |
| `a = 1 /* it's */ OR b = '[]'` | It looked for the text `#$`, which is **a wrong answer**. |
| `a = 4 // 2` | It looked for 4, since the parser takes `//` for a comment. DuckDB divides. |
| `a = '\'''` | It was refused, as were 923 of the 60,000 pairs. The parser sometimes takes a backslash for an escape. |
| `day >= '2027-01-02'` | It was refused with no hint, though the manual's own examples have that column. So were `year`, `month`, `hour`, `minute` and `second`. |

**Cause.** A pass before the parser puts `#$` in the place of `[]`, outside quotes. It knew nothing of comments, so after an apostrophe in one it took text for SQL. The fuzzing had asked only for a filter or a clear error, and not for the right filter.

**Fix.** That pass blanks the comments, refuses `//`, and hides each backslash, so that the parser finds the same quotes. A unit of time counts as a column, with the letter case in which it was given.

**Tests.** `SqlFilterTest` has each case, and compares texts of two odd pieces beside each kind of comment with the filter that was meant.
