/** Latencies, and the resources that nodes use. */
package io.tidemark.bench.measure;
