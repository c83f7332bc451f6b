# An empty reply counted as done, and a gateway's 404 as absent

**Found by** an outside test that put a faulty proxy before MinIO.

**How it showed.** One empty 200 to a multipart completion made compaction record a file that did not exist, and cleanup then deleted its inputs.
An empty 200 to the second page of a listing made an import succeed with 1,000 of 1,200 files. A gateway's 404 to the HEAD of a boundary let a fenced sequencer acknowledge a commit.

**Cause.** The SDK parses an empty or foreign 200 into a result with no fields, and we read those as "done" and "the end". A HEAD's reply has no body, so its 404 has no code.

**Fix.** `CheckReplies` runs inside the SDK's retries. Each call now needs this evidence:

| Call | Evidence |
| --- | --- |
| Put, conditional put, part | An ETag, and no body |
| A lost conditional put | The code `PreconditionFailed`. A bare 412 used to count, also for a checkpoint before a trim. |
| Begin and complete an upload | An upload id; an ETag in the result |
| List objects or versions | `IsTruncated`, a token if it is true, and only keys below the prefix |
| Delete many; ask for versioning | The result's root element, since a true result may be empty too |
| Delete one; abort an upload | Status 204 |
| Absent | The code `NoSuchKey` from a GET. A HEAD's 404 is asked again by GET. |
| Whole read, HEAD | A length and an ETag, and no HTML in our own folders. An empty body needs a HEAD that agrees. |
| Ranged read | The right `Content-Range`, as before. "Too short" needs the code `InvalidRange`. |
| Denied | An error code. A bare 403 used to mark an imported file as damaged. |

Nothing lists multipart uploads. Two leads were true: an empty 200 about versioning or versions made a purge find nothing, and `KMS.ThrottlingException` counted as a denial.
That and four other passing KMS errors are now retried. A checkpoint is also looked at after its put, and old versions age by the store's `Date` header.

**Not chosen.** Requiring `x-amz-request-id` would be one rule for all calls, but proxies strip it and some stores never send it. So a gateway that copies the form of a true reply, such as an empty 200
with an ETag to a put, is still believed here. The sequencer's look at each output is the guard for that.

**Cost.** Looking for an absent object outside `log/` takes two requests. Inside it the GET comes first, so commits and reads take no more than before. A checkpoint takes one more for each object.

**Tests.** `S3BadRepliesTest` and `S3ClockTest`. Two mocks were unlike S3 and were corrected: a 412 had no code, and an object had no ETag. Nothing has run against AWS.
