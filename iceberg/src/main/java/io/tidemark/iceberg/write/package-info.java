/** Turns clients' creates and appends into records of the timeline. */
package io.tidemark.iceberg.write;
