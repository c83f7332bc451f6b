/** Columns of numbers and texts that take few bytes, and are read in place. */
package io.tidemark.timeline.state.packed;
