# The customer's job at its limits

This goes on from [the job at full size](the-job-at-full-size.md), which took 177 s followed and 402 s imported, against a limit of 54.

## The first lease: its questions, written before any machine was started

1. **What do workers wait for between the sort and the merge, task by task?** That trough took 10 to 20 s, and shows only with 2,000 pieces on 50 machines of unequal speed.
2. **How long does the imported job take once the rig has S3's one limit for each day,** and with the listing that goes by tokens?
3. **What did the fixes since 0.6.0 cost at this size?**

The files' columns take 1.1 TB, so the machines are the same 420 cores as before. A cluster of 32 cores rehearses the scripts first.
