/** Mirrors an Iceberg table that stays in its own catalog: each of its snapshots becomes an instant. */
package io.tidemark.engine.follow;
