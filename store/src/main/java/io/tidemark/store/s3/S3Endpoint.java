package io.tidemark.store.s3;

import io.tidemark.store.Capabilities;
import java.net.URI;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.endpoint.AwsClientEndpointProvider;

/**
 * Where the requests for a place on S3 really go.
 *
 * @param uri null if nothing names one, so that the SDK chooses among AWS's own
 */
public record S3Endpoint(@Nullable URI uri) {
    private static final String REGION = "[a-z]{2,4}(-[a-z]+)+-[0-9]+";

    /** Anyone can have a name under amazonaws.com, such as a load balancer's, but none of these. */
    private static final Pattern OF_AWS = Pattern.compile(
            "("
                    + String.join(
                            "|",
                            "s3(-external-1|-accelerate(\\.dualstack)?)?",
                            "s3(-fips)?(\\.dualstack)?[.-]" + REGION,
                            "s3express-[a-z0-9-]+\\." + REGION,
                            "bucket\\.vpce-[a-z0-9-]+\\.s3(-fips)?\\." + REGION + "\\.vpce")
                    + ")\\.amazonaws\\.(com|com\\.cn|eu)\\.?",
            Pattern.CASE_INSENSITIVE);

    /** The one that an address names, or else the environment's. */
    public static S3Endpoint of(@Nullable URI named) {
        return new S3Endpoint(
                named != null
                        ? named
                        // The SDK would rank system properties higher, which would move the stores of running clusters.
                        : variable("AWS_ENDPOINT_URL_S3")
                                .or(() -> variable("AWS_ENDPOINT_URL"))
                                .or(S3Endpoint::configuredForTheSdk)
                                .map(S3Address::parseEndpoint)
                                .orElse(null));
    }

    public boolean isAws() {
        return uri == null || OF_AWS.matcher(String.valueOf(uri.getHost())).matches();
    }

    /** As far as its name tells. */
    public Capabilities capabilities() {
        return uri == null || isAws() ? Capabilities.AWS : Capabilities.selfHosted(uri.getHost());
    }

    /** The very call of the SDK's own client, which reads system properties, the profile and its services section. */
    private static Optional<String> configuredForTheSdk() {
        return AwsClientEndpointProvider.builder()
                .serviceEndpointOverrideEnvironmentVariable("AWS_ENDPOINT_URL_S3")
                .serviceEndpointOverrideSystemProperty("aws.endpointUrlS3")
                .serviceProfileProperty("s3")
                .resolveFromOverrides()
                .map(URI::toString)
                .filter(text -> !text.isBlank());
    }

    static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }

    @Override
    public String toString() {
        return uri == null ? "AWS" : uri.toString();
    }
}
