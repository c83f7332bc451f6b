# An upgrade said that a table had differed

**Seen** after an upgrade from 0.5.0. A read of an earlier version of a sound Delta table got 503, with "has differed from its source". That tells an operator of wrong answers where there were none.

**Cause.** Earlier snapshots were once in doubt only after a difference. [The upgrade's comparison](an-earlier-delta-version-lacked-a-dropped-file.md) uses the same record, and so got the same message. No comparison had failed, and no warning or metric said so.

**Fix.** The message says what is true in both cases: the table is comparing, and the read can be repeated. A real difference still has its warning and its metric. To tell the two apart in the message would take a new stored field.

**Test.** `operator/97` fails on the old message.
