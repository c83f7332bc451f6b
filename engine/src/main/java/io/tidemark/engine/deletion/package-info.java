/** Deletes the rows that meet a condition. */
package io.tidemark.engine.deletion;
