/** Files that are taken in place and keep some columns in their paths. */
package io.tidemark.engine.imports;
