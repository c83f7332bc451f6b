/** The Java client: tables, writers, commits, indexes and lookups. Start at {@link io.tidemark.client.TidemarkClient}. */
package io.tidemark.client;
