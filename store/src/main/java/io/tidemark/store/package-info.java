/** The object store interface, its folder and in-memory forms, and the way to open a cluster's stores. */
package io.tidemark.store;
