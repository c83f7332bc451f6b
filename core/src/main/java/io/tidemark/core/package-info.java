/** Errors, time and threads, checksums and caching. */
package io.tidemark.core;
