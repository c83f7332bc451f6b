/** Iceberg tables that live outside Tidemark, for the tests and the benchmark of following them. */
package io.tidemark.interop.source;
