/** The one place where a process decides when an attempt may go to a store. */
package io.tidemark.store.gate;
