package io.tidemark.store.s3;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.CompletableFutureUtils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends GET and HEAD, and throws what the SDK does. Every lookup waits for two of these, and the SDK's request pipeline
 * is most of their cost. So the first attempt uses only its signer and connections. Retries and errors are the SDK's.
 */
final class ReadRequests {
    private static final Logger LOG = LoggerFactory.getLogger(ReadRequests.class);
    private static final String NO_SUCH_KEY = "NoSuchKey";
    private static final int MAX_ERROR_BYTES = 4096;

    record Headers(
            @Nullable Long length,
            @Nullable String range,
            @Nullable String etag) {}

    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final S3Client client;
    private final S3ServiceClientConfiguration configuration;
    private final SdkHttpClient http;
    private final @Nullable URI endpoint;

    /** With no endpoint every attempt is the SDK's, because only it finds the region and host of a bucket on AWS. */
    ReadRequests(S3Client client, SdkHttpClient http, @Nullable URI endpoint) {
        this.client = client;
        this.configuration = client.serviceClientConfiguration();
        this.http = http;
        this.endpoint = endpoint;
    }

    <T> T get(S3Address object, @Nullable String range, BiFunction<Headers, InputStream, T> consumer) {
        return firstAttempt(SdkHttpMethod.GET, object, range, consumer)
                .orElseGet(() -> client.getObject(
                        get -> get.bucket(object.bucket()).key(object.key()).range(range),
                        (reply, body) -> consumer.apply(
                                new Headers(reply.contentLength(), reply.contentRange(), reply.eTag()), body)));
    }

    Headers head(S3Address object) {
        return firstAttempt(SdkHttpMethod.HEAD, object, null, (headers, body) -> headers)
                .orElseGet(() -> {
                    HeadObjectResponse reply = client.headObject(
                            head -> head.bucket(object.bucket()).key(object.key()));
                    return new Headers(reply.contentLength(), null, reply.eTag());
                });
    }

    /** Empty unless the store gave the object, or said that there is none. */
    private <T> Optional<T> firstAttempt(
            SdkHttpMethod method,
            S3Address object,
            @Nullable String range,
            BiFunction<Headers, InputStream, T> consumer) {
        if (endpoint == null) {
            return Optional.empty();
        }
        try {
            HttpExecuteResponse reply = http.prepareRequest(HttpExecuteRequest.builder()
                            .request(signed(request(endpoint, method, object, range)))
                            .build())
                    .call();
            try (AbortableInputStream body = reply.responseBody().orElseGet(AbortableInputStream::createEmpty)) {
                SdkHttpResponse start = reply.httpResponse();
                if (start.isSuccessful()) {
                    return Optional.of(consume(start, body, consumer));
                }
                if (start.statusCode() == HttpStatusCode.NOT_FOUND
                        && (method == SdkHttpMethod.HEAD || namesMissingKey(body))) {
                    throw noSuchKey();
                }
            }
        } catch (IOException | SdkClientException e) {
            LOG.debug("The first attempt to read {} failed", object, e);
        }
        return Optional.empty();
    }

    private static <T> T consume(
            SdkHttpResponse reply, AbortableInputStream body, BiFunction<Headers, InputStream, T> consumer) {
        try {
            return consumer.apply(
                    new Headers(
                            reply.firstMatchingHeader("Content-Length")
                                    .map(Long::valueOf)
                                    .orElse(null),
                            reply.firstMatchingHeader("Content-Range").orElse(null),
                            reply.firstMatchingHeader("ETag").orElse(null)),
                    body);
        } catch (RuntimeException e) {
            // Closing would read the rest, which may be a whole large object.
            body.abort();
            throw e;
        }
    }

    private static boolean namesMissingKey(InputStream body) throws IOException {
        return new String(body.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8)
                .contains("<Code>" + NO_SUCH_KEY + "</Code>");
    }

    private static RuntimeException noSuchKey() {
        return S3Exception.builder()
                .statusCode(HttpStatusCode.NOT_FOUND)
                .awsErrorDetails(
                        AwsErrorDetails.builder().errorCode(NO_SUCH_KEY).build())
                .writableStackTrace(false)
                .build();
    }

    private static SdkHttpRequest request(
            URI endpoint, SdkHttpMethod method, S3Address object, @Nullable String range) {
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .method(method)
                .uri(endpoint)
                .encodedPath(SdkHttpUtils.appendUri(
                        endpoint.getRawPath(),
                        SdkHttpUtils.urlEncodeIgnoreSlashes(object.bucket() + "/" + object.key())));
        return (range == null ? request : request.putHeader("Range", range)).build();
    }

    private SdkHttpRequest signed(SdkHttpRequest request) {
        return signer.sign(sign -> sign.identity(CompletableFutureUtils.joinLikeSync(
                                configuration.credentialsProvider().resolveIdentity()))
                        .request(request)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(
                                AwsV4HttpSigner.REGION_NAME,
                                configuration.region().id())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
    }
}
