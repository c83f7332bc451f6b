/** A cache of a distant store on the local disk. */
package io.tidemark.store.cache;
