/** Takes rules out of the product, one at a time, to show that the simulation notices. */
package io.tidemark.simulation.mutation;
