/** Turning the keys of blind writes into the deletes of rows. */
package io.tidemark.engine.settling;
