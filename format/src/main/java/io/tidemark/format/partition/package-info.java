/** Which partition a row belongs to, and which values a partition can hold. */
package io.tidemark.format.partition;
