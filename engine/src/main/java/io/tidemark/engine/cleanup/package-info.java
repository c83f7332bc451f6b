/** Deleting what no instant needs any more. */
package io.tidemark.engine.cleanup;
