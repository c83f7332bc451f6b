# The status page showed another question's rows

**Found by** an outside test of the page in Chromium.

**How it showed.** After a switch of index, or after a table was dropped and made again, the old rows stayed under the new question, and Download saved others than those shown.
An empty last box meant "any" with no word. Nested longs gained quotes, map keys were reordered, `-0.0` was `0`, and empty text looked like a space.

**Cause.** The page knew a table and an index by name, and passed values through JavaScript's numbers and objects.

**Fix.** An answer belongs to a table's id and an index's plan instant. It goes when either changes or the form is edited, and it states its question. After each page, count or download the page reads the table again,
and drops the reply if the name has passed on. A value is shown as the server spelled it. The first idea, `JSON.rawJSON`, keeps digits but not the order of keys, and older browsers lack it.

**Cost.** One more small request for each page of rows.

**Test.** `StatusPageTest`.
