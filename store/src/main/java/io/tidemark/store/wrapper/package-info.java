/** Stores that add one thing to another store: counters, delay or hedged reads. */
package io.tidemark.store.wrapper;
