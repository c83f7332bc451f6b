/** What a table should hold and a lookup should find, with none of the product's logic. */
package io.tidemark.simulation.model;
