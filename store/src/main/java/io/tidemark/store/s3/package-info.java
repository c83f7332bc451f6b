/** The store on S3 and compatible services, through the AWS SDK. */
package io.tidemark.store.s3;
