/** The log on the object store: appending, following, checkpoints and the catalog. */
package io.tidemark.timeline.log;
