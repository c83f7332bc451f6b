/** A commit's way from its request to its record. */
package io.tidemark.engine.commit;
