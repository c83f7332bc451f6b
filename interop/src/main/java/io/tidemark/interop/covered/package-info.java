/** The tables, traffic and model of the benchmark of covered lookups. */
package io.tidemark.interop.covered;
