/** The jobs that keep each index in shape. */
package io.tidemark.engine.index;
