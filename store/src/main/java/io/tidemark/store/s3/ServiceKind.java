package io.tidemark.store.s3;

import io.tidemark.store.Capabilities;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Learns from the replies which service is behind an endpoint that is not AWS's. */
public final class ServiceKind implements ExecutionInterceptor {
    /**
     * The benchmarks' gateway sends this header to have AWS's path timed. No option of a node does the same, since a real store
     * that passed for AWS could lose commits.
     */
    public static final String IMITATES_AWS = "Tidemark-Benchmark-Imitates-Aws";

    /** A proxy may replace the header that names the server. */
    private static final Pattern MINIOS_HOST_ID = Pattern.compile("[0-9a-f]{64}");

    private volatile Capabilities capabilities;
    private volatile boolean isSeaweed;

    ServiceKind(S3Endpoint endpoint) {
        this.capabilities = endpoint.capabilities();
    }

    Capabilities capabilities() {
        return capabilities;
    }

    /** See {@link FolderByFolder}. */
    boolean endsListingsEarly() {
        return isSeaweed;
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        Capabilities known = capabilities;
        if (known.mayBeSwapped() && !known.locksNames()) {
            SdkHttpResponse reply = context.httpResponse();
            if (reply.firstMatchingHeader(IMITATES_AWS).isPresent()) {
                capabilities = Capabilities.AWS;
            } else if (isFromMinio(reply)) {
                capabilities = known.lockingNames();
            } else if (reply.firstMatchingHeader("Server").orElse("").startsWith("SeaweedFS")) {
                isSeaweed = true;
            }
        }
    }

    private static boolean isFromMinio(SdkHttpResponse reply) {
        return reply.firstMatchingHeader("Server").orElse("").startsWith("MinIO")
                || MINIOS_HOST_ID
                        .matcher(reply.firstMatchingHeader("x-amz-id-2").orElse(""))
                        .matches();
    }
}
