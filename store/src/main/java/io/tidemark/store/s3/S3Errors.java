package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Turns the SDK's exceptions into ours, once its retries are spent. */
final class S3Errors {
    private S3Errors() {}

    /** Even a refusal is {@code unavailable}, because an earlier attempt of the same write may have landed. */
    static <T> T call(String verb, S3Address object, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot " + verb + " " + object + ": " + e.getMessage(), e);
        }
    }

    static boolean hasCode(S3Exception failure, String code) {
        return failure.awsErrorDetails() != null
                && code.equals(failure.awsErrorDetails().errorCode());
    }
}
