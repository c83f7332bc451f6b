/** Radix sorts over flat arrays, with no object for each key. */
package io.tidemark.format.sort;
