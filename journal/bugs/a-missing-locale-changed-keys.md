# A missing locale changed keys

**Found by** outside tests of input files and of the clients.

**How it showed.** With `LANG=en_US.UTF-8` on a machine without that locale, `delete --key müller` said "Deleted 1 key" and deleted nothing. Lookups found nothing.

**Cause.** The C library falls back to ASCII if any part of the locale is missing, and Java then puts U+FFFD for each other byte. The script only looked for the names `C` and `POSIX`.

**Fix.** The script asks `locale charmap`, and takes UTF-8 if that says ASCII or complains. The command also refuses an argument that could not be decoded, which covers a Latin-1 terminal
and a start without the script. Refusing every U+FFFD would have been simpler, but stored keys can hold that character, so the command looks at the bytes that it was given.

**Cost.** One more short process for each command.

**Test.** `RealShellTest`.
