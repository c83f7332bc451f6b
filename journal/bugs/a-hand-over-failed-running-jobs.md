# A hand-over failed running jobs for good

A server that stops now records that with a slot of its own term. That record ends the pins of jobs, and the term ended only afterwards. In between, a running repair saw its pin gone and failed with `refused`, where it used to fail with `unavailable` and be repeated on the successor.

One seed in 450 found it, minutes after the change. The term now ends before that slot is published.
