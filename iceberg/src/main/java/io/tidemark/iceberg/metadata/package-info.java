/** Iceberg's own formats: schemas, manifests, position deletes and the metadata document. */
package io.tidemark.iceberg.metadata;
