/** Open-loop writers and readers, which use only the public client. */
package io.tidemark.bench.traffic;
