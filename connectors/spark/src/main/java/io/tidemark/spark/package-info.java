/** Lets stock Spark use the indexes of Iceberg and Delta tables in its own catalogs. See {@link io.tidemark.spark.IndexRule}. */
package io.tidemark.spark;
