/** Drives a cluster with stock Iceberg clients, for tests and benchmarks. It is not part of a release. */
package io.tidemark.interop;
