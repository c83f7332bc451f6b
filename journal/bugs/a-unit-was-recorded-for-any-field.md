# A unit of durations was recorded for any field

**Found by** a review of the routes. `POST T/durations` gave 200 for a misspelt field, so its writer was held to nothing, and the table kept a property that would bind a later column of that name.

**Cause.** The route never looked at the schema.

**Fix.** A field must be a column of integers or decimals, or a path to one. Inside a list or map any path passes, since writers name those parts differently.

**Cost.** None.

**Test.** `ImportedValuesTest.aUnitIsRecordedOnlyForAFieldOfNumbers`.
