/** Queries: the choice of indexes for a filter, and the steps that test, order and limit its rows. */
package io.tidemark.engine.query;
