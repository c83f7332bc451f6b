# An error was read as a row

An outside test of the clients lost a file during a scan of a table with the columns `error` and `message`. The Java client returned the server's error as a row, or lost its code.

The server puts its error after the unfinished JSON, which is still valid if the cut follows a comma. It always did so on a new line, and an answer has no other line break. The client now splits the stream there (`JsonUntilError`) and throws the error with its code, or goes on elsewhere after `unavailable`. That works with older servers too, and costs one pass over the bytes.

Tests: `FailoverTest.anErrorAfterTheLastRowsIsThrownWhereverTheyEnd` and `aReadGoesOnElsewhereAfterItsServerSaysThatItIsUnavailable`.
