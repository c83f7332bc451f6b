/** What a process has seen of its stores: which fail, which are slow, and which new objects should pass over. */
package io.tidemark.store.health;
