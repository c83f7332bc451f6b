/** The random users and faults of one seed. */
package io.tidemark.simulation.workload;
