/** What makes a query plan small: statistics of files, and copies of the few rows that match. */
package io.tidemark.engine.plan;
