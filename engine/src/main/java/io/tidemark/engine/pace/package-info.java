/** How background work yields to ingest: the sequencer sets a pace, and workers hold their store traffic to it. */
package io.tidemark.engine.pace;
