# Flink ran two joins as one, and joined through words

**Found by** testers, with `sql/11` and `sql/01`.

**Two days.** Lookup joins that differed only in `p.day = '2027-01-02'` both got the first day's rows. [An earlier fix](flinks-join-refused-a-quoted-day-and-blamed-the-index.md) took that filter from Flink and applied it in the connector. A lookup join's digest does not have what a source has taken, so Flink saw two equal plans.

The connector now hands the filter back with a `DATE` literal, and Flink makes it a key like any other. That deleted the connector's own keys of days. It also ends a `ClassCastException` for `p.day = '...' AND p.day = s.day`. Refusing the text was the other way, and would have broken what the manual allows. A plan that 0.6.0 compiled lacks the condition, so it is refused.

Trino's handle compares all that it has taken, and Spark's rule leaves each filter in the plan.

**Words.** `IndexChoice` stripped any function from a term, so `words(name)` passed for `name`. An empty name found no row, and two words ended the job. It now strips only `upper`, `lower` and `no_spaces`. Spark and Trino have no copy of this rule, since `/v1/plans/indexes` lists only indexes of whole fields.

**Cost.** None.

**Tests.** `FlinkLookupTest.aDayInQuotesIsAppliedWhetherOrNotItsColumnIsRead` and `IndexChoiceTest.anIndexOfWordsOrTrigramsFitsNoJoin`.
