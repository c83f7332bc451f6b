package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.AttributeMap;

/** Builds SDK clients: credentials, region, connection pool and time-outs. */
final class S3Clients {
    private static final int MAX_CONNECTIONS = 1024;
    private static final Duration LONGEST_ATTEMPT = Duration.ofSeconds(20);
    private static final Scheduler CLOCK = new SystemScheduler();

    private S3Clients() {}

    static GatedClient create(
            S3Address place, S3Endpoint endpoint, ServiceKind kind, Consumer<S3ClientBuilder> identity) {
        CompletableFuture<S3Client> built = new CompletableFuture<>();
        S3ClientBuilder builder = S3Client.builder()
                .region(region(endpoint))
                .httpClientBuilder(new Connections(() -> ping(built.join(), place)))
                // Puts carry a CRC32C that we compute in one pass, and stored formats check their own bytes on reading.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Ceph refuses a body in chunks with its checksum in a trailer, so that goes into a header.
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                // Older MinIO and Dell ECS delete nothing without a Content-MD5.
                .addPlugin(LegacyMd5Plugin.create())
                .putAuthScheme(new ChecksummedPayloadScheme())
                .overrideConfiguration(configuration -> {
                    configuration
                            .retryStrategy(AwsRetryStrategy.doNotRetry())
                            .addExecutionInterceptor(new DropRefusedConnection())
                            .addExecutionInterceptor(kind)
                            .addExecutionInterceptor(new CheckReplies());
                    Optional.ofNullable(place.encryption()).ifPresent(configuration::addExecutionInterceptor);
                });
        identity.accept(builder);
        if (endpoint.uri() == null) {
            builder.crossRegionAccessEnabled(true);
        } else {
            builder.endpointOverride(endpoint.uri());
        }
        if (!endpoint.isAws()) {
            // The environment's choice among AWS's hosts says nothing of another service.
            builder.forcePathStyle(true).fipsEnabled(false).dualstackEnabled(false);
        }
        built.complete(builder.build());
        return new GatedClient(built.join(), place, kind, CLOCK);
    }

    private record Connections(Runnable ping) implements SdkHttpClient.Builder<Connections> {
        @Override
        public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
            // The SDK takes either a planner of routes or a proxy.
            boolean direct = ProxyConfiguration.builder().build().host() == null;
            SdkHttpClient pool = Apache5HttpClient.builder()
                    .httpRoutePlanner(direct ? new LargeWrites() : null)
                    .maxConnections(MAX_CONNECTIONS)
                    .connectionTimeout(Duration.ofSeconds(3))
                    .socketTimeout(LONGEST_ATTEMPT)
                    .connectionAcquisitionTimeout(Duration.ofSeconds(30))
                    .connectionMaxIdleTime(Duration.ofSeconds(15))
                    .tcpKeepAlive(true)
                    .buildWithDefaults(defaults);
            return new SilenceLimit(pool, CLOCK, ping);
        }
    }

    /** A refusal is an answer too, so this needs no permission. */
    private static void ping(S3Client client, S3Address place) {
        client.headBucket(head ->
                head.bucket(place.bucket()).overrideConfiguration(call -> call.apiCallTimeout(LONGEST_ATTEMPT)));
    }

    /** On AWS a guess would send requests to a region that the network or the law may rule out. Other stores ignore it. */
    private static Region region(S3Endpoint endpoint) {
        try {
            return new AwsRegionProviderChain(
                            new SystemSettingsRegionProvider(),
                            new AwsProfileRegionProvider(),
                            () -> S3Endpoint.variable("AWS_DEFAULT_REGION")
                                    .map(Region::of)
                                    .orElse(null),
                            endpoint.isAws() ? new InstanceProfileRegionProvider() : () -> null,
                            () -> endpoint.uri() == null ? null : Region.US_EAST_1)
                    .getRegion();
        } catch (SdkClientException e) {
            throw ErrorCode.INVALID.error("Cannot tell which AWS region to use. Set AWS_REGION.", e);
        }
    }
}
