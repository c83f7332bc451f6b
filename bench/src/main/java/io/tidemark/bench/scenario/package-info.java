/** The experiments, each of which gives one report. */
package io.tidemark.bench.scenario;
