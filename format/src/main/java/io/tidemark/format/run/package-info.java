/** Index runs: sorting rows into shards, merging runs by key range, and finding entries. See docs/run-format.md. */
package io.tidemark.format.run;
