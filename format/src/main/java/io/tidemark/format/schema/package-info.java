/** Column types, schemas and the values that they hold. */
package io.tidemark.format.schema;
