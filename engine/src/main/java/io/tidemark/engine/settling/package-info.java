/** Turning the keys of blind writes into the deaths of rows. */
package io.tidemark.engine.settling;
