/** What a benchmark runs on: a cluster, its store and the generated files. */
package io.tidemark.bench.rig;
