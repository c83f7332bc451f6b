# Throttling failed a build for good

**Found by** an outside test of the repairs of damaged objects. One prefix of a lake was throttled for two minutes, and the index was marked as failed.

**Cause.** An object counted as damaged if it kept failing while its bucket served others. S3 throttles by prefix.

**Fix.** The store reports throttling and a busy KMS as `ThrottledException`, which ends an inquiry with no verdict. A failed HEAD has no error code, so one byte is read to get it.

**Cost.** One more small read every two seconds while an object is looked into. An object for which a store says `SlowDown` for ever was waited for [without end](endless-throttling-was-waited-for.md).

**Test.** `UnreadableObjectTest.aBuildOutlastsTheThrottlingOfOneFile` and `S3BadRepliesTest.throttlingIsToldApartFromAFailure`.

## It also failed a take-in

`bench customer` found it with 1,200 files in six folders that each took 137 reads a second. Neither following nor an import had ended when the client gave up after a minute.

A take-in reads its footers many at a time, and keeps nothing if one fails. At a prefix's limit most attempts are refused, so one of 2,400 requests was sure to be refused six times. Each repeat began again, and met the same.

| Option | |
| --- | --- |
| More attempts for every 503 | A store that is down would take half a minute to say so, on every path. |
| The SDK's adaptive rate | It is one rate for a client. A crowded folder of the lake would slow the log in the same bucket. |
| Fewer footers at once | No number fits both a quick store and a prefix that others use too. |
| Durable steps | Right, and larger. A step would still fail for one read. |
| **Try again while other reads get through** | Chosen, for users' files and up to 30 s. An outage fails at most 3 s later than before. The same following then took 16.5 s. |

The first bound was ten rounds, and `verify` then still failed. The SDK does not know a HEAD's 503 for throttling, so its ten rounds were over in 4 s. What a waiting read needs is time, and not attempts. For the same reason "while others get through" first meant during one round, which at 0.4 s could fall between two seconds' permits. It now means in the last 3 s.

`S3ThrottledReadsTest` has both cases.
