# Bytes were looked up as their Base64

**Found by** an outside test of the connectors (`engines/05`).

**How it showed.** Python's `equals(b"B17")` on a text column gave the row `QjE3`. Java's `Match` did the same, also in a deletion.

**The cause.** Bytes were sent as plain text, which the server reads by the column's type.

**The fix.** Both clients send `{"base64": ...}`. It means the bytes for a binary column and their text for a text column, and is refused for any other. Asking for the column's type first would have cost a request.

**The cost.** A server of an earlier release refuses that form, so servers are upgraded before clients that look up bytes.

**The test** is Python's `test_bytes_find_the_text_that_they_spell`.
