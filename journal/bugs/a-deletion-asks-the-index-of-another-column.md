# A deletion asks the index of another column

An outside test of tables (`tables/02`) built an index on the field `recipient.postcode`, and added a flat column of that name. A deletion by the column succeeded and left its rows.

It chose a sorted index by the text of its first term. It now compares the field and its functions, as it did for hash indexes. That costs nothing.

The test is `DeletesTest.anIndexOnAFieldThatIsSpelledLikeTheColumnIsNotAsked`.
