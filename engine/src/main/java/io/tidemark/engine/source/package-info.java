/** What the engine needs to know of an Iceberg table that it follows, with no Iceberg library. */
package io.tidemark.engine.source;
