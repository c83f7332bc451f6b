/** What a sequencer runs in the background: builds, merges, settling, compaction and cleanup. */
package io.tidemark.engine.job;
