/** Keeping the delete log short: merging its runs, and folding its deletes into vectors. */
package io.tidemark.engine.folding;
