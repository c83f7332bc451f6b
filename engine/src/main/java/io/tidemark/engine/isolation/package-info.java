/** Keeping background work off what a commit needs. */
package io.tidemark.engine.isolation;
