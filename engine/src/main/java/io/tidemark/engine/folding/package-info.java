/** Keeping the log of deaths short: merging its runs, and folding its deaths into vectors. */
package io.tidemark.engine.folding;
