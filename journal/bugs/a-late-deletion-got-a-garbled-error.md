# A late deletion got a garbled error

A tester repeated a deletion after `request_seconds`. The code `expired` was right, but the message had NUL characters and called the condition, in hex digits, a file.

A deletion claims its id and its condition in the ledger under internal names, the latter in the place of a file, and `Ledger.tooOld` printed both. It now names the deletion by its client's id, and leaves out the condition, which can be long and can hold a person's key. Nothing stored has changed.

`DeletionTest.aRepeatThatIsTooLateIsNamedAsItsClientKnowsIt` failed before the fix.
