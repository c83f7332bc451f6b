package io.tidemark.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.AttributeMap;

/** Opens no connection. */
class S3EndpointTest {
    @Test
    void onlyTheNamesOfS3ItselfAreAws() {
        assertThat(List.of(
                        "s3.amazonaws.com",
                        "S3.eu-west-2.amazonaws.com.",
                        "s3-us-gov-west-1.amazonaws.com",
                        "s3-fips.dualstack.us-east-1.amazonaws.com",
                        "s3-accelerate.amazonaws.com",
                        "s3.cn-north-1.amazonaws.com.cn",
                        "bucket.vpce-1a2b3c4d-5e6f.s3.us-east-1.vpce.amazonaws.com"))
                .allMatch(host -> at(host).isAws());
        assertThat(List.of(
                        "minio-123.us-east-1.elb.amazonaws.com",
                        "s3-lb-1.elb.us-east-1.amazonaws.com",
                        "s3-us-east-1.us-east-1.elb.amazonaws.com",
                        "ec2-192-0-2-1.compute-1.amazonaws.com",
                        "vpce-1a2b.vpce-svc-3c4d.us-east-1.vpce.amazonaws.com",
                        "s3.execute-api.us-east-1.amazonaws.com",
                        "s3.amazonaws.com.example",
                        "localhost"))
                .noneMatch(host -> at(host).isAws());
    }

    @Test
    void onlyOtherHostsGetTheBucketInThePath() {
        assertThat(urlAt("s3-fips.us-east-1.amazonaws.com"))
                .isEqualTo("https://lake.s3-fips.us-east-1.amazonaws.com/key");
        assertThat(urlAt("minio.invalid")).isEqualTo("https://minio.invalid/lake/key");
    }

    private static S3Endpoint at(String host) {
        return S3Endpoint.of(URI.create("https://" + host));
    }

    private static String urlAt(String host) {
        Unconnected network = new Unconnected(new ArrayList<>());
        System.setProperty("aws.region", "us-east-1");
        try (S3Client client = S3Clients.create(
                new S3Address("lake", "", null),
                at(host),
                new ServiceKind(at(host)),
                builder -> builder.credentialsProvider(AnonymousCredentialsProvider.create())
                        .httpClientBuilder(network))) {
            assertThatThrownBy(
                            () -> client.headObject(head -> head.bucket("lake").key("key")))
                    .isInstanceOf(UnsupportedOperationException.class);
        } finally {
            System.clearProperty("aws.region");
        }
        return network.asked.get(0).toString();
    }

    private record Unconnected(List<URI> asked) implements SdkHttpClient, SdkHttpClient.Builder<Unconnected> {
        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            asked.add(request.httpRequest().getUri());
            throw new UnsupportedOperationException();
        }

        @Override
        public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
            return this;
        }

        @Override
        public void close() {}
    }
}
