package io.tidemark.store.s3;

import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Turns the SDK's exceptions into ours, once the retries are spent. */
public final class S3Errors {
    private static final Set<String> KMS_BUSY = Set.of(
            "KMS.ThrottlingException",
            "KMS.LimitExceededException",
            "KMS.KMSInternalException",
            "KMS.DependencyTimeoutException",
            "KMS.KeyUnavailableException");

    private S3Errors() {}

    static <T> T call(String verb, S3Address object, Supplier<T> request) {
        return call(verb, object, null, request);
    }

    static <T> T read(S3Address object, String location, Supplier<T> request) {
        return call("read", object, location, request);
    }

    private static <T> T call(String verb, S3Address object, @Nullable String read, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException | IllegalStateException e) {
            // The last is how the SDK says that a profile's credential_process has failed.
            throw new StoreFault(kindOf(e), read, "Cannot " + verb + " " + object + ": " + e.getMessage(), e);
        }
    }

    /** For a 503 while other reads get through. With no code it is the reply to a HEAD, which cannot say "slow down". */
    static SdkException asThrottling(S3Exception reply) {
        return codeOf(reply).isEmpty() && reply.awsErrorDetails() != null
                ? reply.toBuilder()
                        .awsErrorDetails(reply.awsErrorDetails().toBuilder()
                                .errorCode("SlowDown")
                                .build())
                        .build()
                : reply;
    }

    private static StoreFault.Kind kindOf(RuntimeException failure) {
        if (failure instanceof S3Exception reply && (reply.isThrottlingException() || isKmsBusy(reply))) {
            return StoreFault.Kind.THROTTLED;
        }
        return failure instanceof S3Exception reply && denies(reply) ? StoreFault.Kind.DENIED : StoreFault.Kind.FAILED;
    }

    /** Whether the store was out of reach, overloaded or full, rather than refusing the credentials, the bucket or its certificate. */
    public static boolean mayPass(Throwable failure) {
        boolean fromSdk = false;
        boolean unreachable = false;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SdkServiceException reply) {
                return reply.isThrottlingException()
                        || reply.statusCode() >= 500
                        || hasTimedOut(reply)
                        || hasNoRoute(reply)
                        || isOverQuota(reply)
                        || (reply instanceof S3Exception s3 && isKmsBusy(s3));
            }
            if (cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException) {
                return false;
            }
            fromSdk |= cause instanceof SdkException;
            unreachable |= cause instanceof IOException
                    || cause instanceof RetryableException
                    || cause instanceof SilenceLimit.Passed;
        }
        return fromSdk && unreachable;
    }

    /** Whether a store has refused the credentials, and has not merely lost its bucket. */
    public static boolean deniesWhatIsThere(TidemarkException failure) {
        return StoreFault.behind(failure)
                .filter(fault -> fault.kind() == StoreFault.Kind.DENIED)
                .filter(fault -> !(fault.getCause() instanceof S3Exception reply && hasCode(reply, "NoSuchBucket")))
                .isPresent();
    }

    /** A gateway says this while it has no store behind it. The store's own 404 has a code. */
    private static boolean hasNoRoute(SdkServiceException reply) {
        return reply.statusCode() == 404
                && reply instanceof S3Exception s3
                && codeOf(s3).isEmpty();
    }

    private static boolean hasTimedOut(SdkServiceException reply) {
        return reply.statusCode() == 408 || (reply instanceof S3Exception s3 && hasCode(s3, "RequestTimeout"));
    }

    /** S3 passes these on from KMS with the status 400, and the SDK does not know them under that prefix. */
    static boolean isKmsBusy(S3Exception reply) {
        return KMS_BUSY.contains(codeOf(reply));
    }

    /** A refusal with no code is a gateway's, and says nothing of the object. */
    static boolean denies(S3Exception reply) {
        return !codeOf(reply).isEmpty()
                && !isOverQuota(reply)
                && !isKmsBusy(reply)
                && (reply.statusCode() == 401
                        || reply.statusCode() == 403
                        || hasCode(reply, "NoSuchBucket")
                        || (codeOf(reply).startsWith("KMS.") && !mayPass(reply)));
    }

    private static boolean isOverQuota(SdkServiceException reply) {
        return reply instanceof S3Exception s3 && codeOf(s3).endsWith("QuotaExceeded");
    }

    public static boolean isFull(TidemarkException failure) {
        return failure.getCause() instanceof SdkServiceException reply
                && (reply.statusCode() == 507 || isOverQuota(reply));
    }

    static boolean hasCode(S3Exception failure, String code) {
        return code.equals(codeOf(failure));
    }

    private static String codeOf(S3Exception failure) {
        return failure.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(failure.awsErrorDetails().errorCode(), "");
    }
}
