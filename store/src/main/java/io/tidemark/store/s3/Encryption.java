package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/**
 * Asks S3 to encrypt each new object, for buckets whose policy refuses a put that does not.
 *
 * @param kmsKey null for the account's key {@code aws/s3}, whatever the bucket's default
 */
public record Encryption(
        ServerSideEncryption kind, @Nullable String kmsKey) implements ExecutionInterceptor {
    static Encryption parse(String kind, @Nullable String kmsKey) {
        if (!List.of("AES256", "aws:kms", "aws:kms:dsse").contains(kind) || (kmsKey != null && kind.equals("AES256"))) {
            throw ErrorCode.INVALID.error("Invalid encryption '" + kind
                    + "': give sse=AES256, or sse=aws:kms or sse=aws:kms:dsse with an optional kms-key");
        }
        return new Encryption(ServerSideEncryption.fromValue(kind), kmsKey);
    }

    @Override
    public SdkRequest modifyRequest(Context.ModifyRequest context, ExecutionAttributes attributes) {
        if (context.request() instanceof PutObjectRequest put) {
            return put.toBuilder()
                    .serverSideEncryption(kind)
                    .ssekmsKeyId(kmsKey)
                    .build();
        }
        if (context.request() instanceof CreateMultipartUploadRequest upload) {
            return upload.toBuilder()
                    .serverSideEncryption(kind)
                    .ssekmsKeyId(kmsKey)
                    .build();
        }
        if (context.request() instanceof CopyObjectRequest copy) {
            return copy.toBuilder()
                    .serverSideEncryption(kind)
                    .ssekmsKeyId(kmsKey)
                    .build();
        }
        return context.request();
    }

    /** As it is written in an address. */
    @Override
    public String toString() {
        return "sse=" + kind + (kmsKey == null ? "" : "&kms-key=" + kmsKey);
    }
}
