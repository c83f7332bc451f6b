# Sharing a prefix with writers

## The problem

S3 answers 503 above 5,500 reads or 3,500 writes a second for one prefix, and it refuses whoever comes next. A build backed off only request by request, inside the SDK, so it held a prefix at its limit for as long as it ran.
In `PrefixLimitTest`'s model, 256 threads read a prefix that takes 800 requests a second. Two writers beside them had 37% of their requests refused.

## Options

| Option | Verdict |
| --- | --- |
| The SDK's adaptive rate | It is one rate for a client, so a crowded lake would slow the log. It also has no clock that a test can set. |
| Fewer requests in flight after a 503 | The limit is a rate. A bound on requests in flight gives another rate with each change of latency. |
| One rate that the sequencer divides | It needs messages both ways, and knows nothing of other clusters and engines on that prefix. |
| A rate for each folder | A worker meets a new day's folder every few tasks, and would learn each one's limit by hitting it. |
| **A rate for each worker and prefix, where a prefix ends before the first partition** | Taken. If S3 has split a table, its calm parts are slowed with the crowded one. Other tables are not. |

There is no pace until a second has three refusals, and 1% of its requests. The pace then falls to 85% of what got through, and grows with the square of the calm time. So it spends about nine seconds under the limit for each one at it.
An interceptor reports each 503, since the SDK's retries hide them from the caller.

## Results in the model

| | Share of the limit in use | Writers' requests refused |
| --- | ---: | ---: |
| No pace | 100% | 37% |
| The first version, one worker; eight | 85%; 86% | 0.3%; 0.7% |
| Now, one worker; eight | 89%; 95% | 0.2%; 0.8% |

The first version had two faults. It cut twice for one overshoot, since refusals arrive late. And the first second after an outage has few answers and a few refusals, which left a build at 27 requests a second where it could make 990.
Two seconds with no answer now lift the pace.

## Left

A build's first second at a prefix has no pace. The parts of a multipart upload have none, and neither has the server when it reads a take-in's footers. Nothing here ran on AWS.
