/** Comparing an index with its table, and counting duplicate keys. */
package io.tidemark.engine.verify;
