# Flink's retries mixed up maps

**Found by** an outside test of the connectors (`engines/03`).

**How it showed.** Under the hint `lookup_miss`, 1 to 2% of rows had another row's map.

**The cause.** Flink copies a generic map through a buffer that a task's threads share. Our lock covered one callback, and the hint uses another.

**The fix.** Maps are handed over in Flink's binary form, which it copies with no buffer. Locking the other callback would not do: a result that is ready early is copied on the task's own thread.

**The cost.** Each map is encoded by a serializer of its own. That was not timed.

**The test** is `FlinkValuesTest`.
