# Two lines of values were read as one pair

**Found by** a tester, with `field/06`.

**How it showed.** On an index of two columns, `--values-from` with two bare values in JSON Lines found nothing. One line found its rows, and three were refused.

**Cause.** `ValuesInJson` made several documents into a list, which it then could not tell from one document's tuple.

**Fix.** It collects each document by itself.

**Test.** `ValuesInJsonTest`.

**Cost.** None.
