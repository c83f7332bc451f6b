/** The work of settling and compaction. */
package io.tidemark.engine.upkeep;
