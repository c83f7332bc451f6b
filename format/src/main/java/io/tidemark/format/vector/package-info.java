/** Deletion vectors: which rows of a file are dead, and since when. */
package io.tidemark.format.vector;
