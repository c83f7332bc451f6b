package io.tidemark.store.s3;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One attempt at a read, with the SDK's signer and connections but not its request pipeline, which costs several times
 * as much and takes ten thousand calls to be compiled. Whatever is out of the ordinary is left to the SDK's own call.
 */
final class DirectRequests {
    private static final Logger LOG = LoggerFactory.getLogger(DirectRequests.class);

    interface Reader<T> {
        /** Empty for a reply that the SDK should deal with. */
        Optional<T> read(SdkHttpResponse reply, InputStream body) throws IOException;
    }

    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final SdkHttpClient http;
    private final S3ServiceClientConfiguration sdk;
    private final @Nullable URI endpoint;

    /** With no endpoint nothing is attempted, because only the SDK finds the region and host of a bucket on AWS. */
    DirectRequests(SdkHttpClient http, S3ServiceClientConfiguration sdk, @Nullable URI endpoint) {
        this.http = http;
        this.sdk = sdk;
        this.endpoint = endpoint;
    }

    <T> Optional<T> attempt(SdkHttpMethod method, S3Address object, @Nullable String range, Reader<T> reader) {
        if (endpoint == null) {
            return Optional.empty();
        }
        try {
            HttpExecuteResponse reply = http.prepareRequest(HttpExecuteRequest.builder()
                            .request(signed(request(endpoint, method, object, range)))
                            .build())
                    .call();
            try (AbortableInputStream body = reply.responseBody().orElseGet(AbortableInputStream::createEmpty)) {
                try {
                    return reader.read(reply.httpResponse(), body);
                } finally {
                    // Closing would read the rest, which may be a whole large object.
                    if (body.read() >= 0) {
                        body.abort();
                    }
                }
            }
        } catch (IOException | SdkException e) {
            LOG.debug("A direct read of {} failed, so the SDK repeats it", object, e);
            return Optional.empty();
        }
    }

    private static SdkHttpRequest request(
            URI endpoint, SdkHttpMethod method, S3Address object, @Nullable String range) {
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .method(method)
                .uri(endpoint)
                .encodedPath(endpoint.getRawPath() + "/"
                        + SdkHttpUtils.urlEncodeIgnoreSlashes(object.bucket() + "/" + object.key()));
        return (range == null ? request : request.putHeader("Range", range)).build();
    }

    private SdkHttpRequest signed(SdkHttpRequest request) {
        return signer.sign(sign -> sign.identity(
                                sdk.credentialsProvider().resolveIdentity().join())
                        .request(request)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, sdk.region().id())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
    }
}
