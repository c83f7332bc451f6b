/** The invariants, checked as each record lands and each object is deleted. */
package io.tidemark.simulation.check;
