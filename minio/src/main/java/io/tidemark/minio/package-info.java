/** A local MinIO that stands in for S3 in tests and benchmarks. */
package io.tidemark.minio;
