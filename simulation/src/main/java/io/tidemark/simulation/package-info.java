/** Runs a whole cluster from a seed, under faults, and checks it against a model. */
package io.tidemark.simulation;
