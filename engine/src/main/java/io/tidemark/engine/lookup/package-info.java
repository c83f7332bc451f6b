/** Scans and lookups at any retained instant. */
package io.tidemark.engine.lookup;
