/** Scans, lookups and verification at any retained instant. */
package io.tidemark.engine.read;
