# A read token was told a catalog's password

**Found by** an outside test of open leads, `leads/04`. While a JDBC catalog was away, the 503 of a read and the node's log had the secret of its address, in six spellings of eight.

**Cause.** Iceberg's message repeats the whole address, and we masked two spellings by a pattern. Drivers share no syntax, so no pattern can know them all.

**Fix.** `CatalogSecrets` goes by what was configured. An address that has room for a secret, which is any with `@`, `?`, `;` or `=`, is masked whole. So are its login, its secret parameters and every secret property, also when URL-encoded.
Our own errors from a catalog's client pass through it too, with their causes, which the log prints.

A test of that fix still found secrets in the log, where PostgreSQL's driver and Iceberg's `OAuth2Manager` write warnings of their own. So a node whose catalog has a secret now masks every line of its log.
It also had a catalog repeat the `Authorization` header, with a token that we never see. What follows `Bearer` or `Basic` is now masked too.

The next test showed that this took every header for a secret, so `X-Api-Version=1` masked each 1 in the log. Only headers with a secret's name count now, and the log spares values of under six characters.
In a refused login, any long word with a digit is masked as well. An issued token with no digit, repeated with no `Bearer`, still passed.
So `IssuedSecrets` now takes every token and key from the catalog's own replies, and they are masked by value while a client holds them. `noErrorRepeatsAnIssuedTokenWhateverItLooksLike` leaked in all three cases before.

**Cost.** Such a message no longer shows the address. It still names the catalog.

**Test.** `CatalogSecretsTest`. Seven of its eight addresses leaked before the change.
