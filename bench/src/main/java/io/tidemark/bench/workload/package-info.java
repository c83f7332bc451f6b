/** Benchmark tables and their writes, as pure functions of a seed. */
package io.tidemark.bench.workload;
