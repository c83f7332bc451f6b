/** Joining small files, and rewriting those with dead rows. */
package io.tidemark.engine.compaction;
