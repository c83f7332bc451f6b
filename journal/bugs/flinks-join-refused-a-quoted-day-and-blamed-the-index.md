# Flink's join failed on a day in quotes, and blamed the index for a cast

**Found by** an outside test that took its cases from public reports (`reports/04`, `reports/05`).

**A day in quotes.** Flink makes `sent = '2027-01-02'` one more key, of type `CHAR(10)`, and its generated code then rejects that type. The connector now takes that filter from Flink, and adds it to the keys itself. So an index on the day still fits, and the column is read even if the query drops it.
Any other text that is compared with a column of another type is refused, with the literal to write. Parsing it would mean copying Flink's rules for casts and zones.

**A wider key.** Flink casts the table's column, and offers the connector no key, so no rows can be given. The refusal advised an index on no column, and now advises the cast.

**The tests** are `FlinkLookupTest.aDayInQuotesIsAppliedWhetherOrNotItsColumnIsRead` and `IndexChoiceTest.aJoinWithNoKeyBlamesTheCastAndNoIndex`.
