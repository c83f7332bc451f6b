package io.tidemark.store.s3;

import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * Signature version 4 that signs a bulk body's CRC32C in place of the body, as the SDK does over HTTPS. Over plain HTTP
 * the SDK would copy every byte into chunks and hash it with SHA-256, and the store would hash it again.
 */
final class ChecksummedPayloadScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
    /** Gives the time of a thread's signatures, in place of the SDK's. A request's own scheme would outlast that request. */
    static final ThreadLocal<Clock> SIGNED_BY = new ThreadLocal<>();

    private final AwsV4AuthScheme standard = AwsV4AuthScheme.create();

    @Override
    public String schemeId() {
        return standard.schemeId();
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return standard.identityProvider(providers);
    }

    @Override
    public AwsV4HttpSigner signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        return signWithChecksum(
                SIGNED_BY.get() != null
                        ? request.toBuilder()
                                .putProperty(SIGNING_CLOCK, SIGNED_BY.get())
                                .build()
                        : request);
    }

    private SignedRequest signWithChecksum(SignRequest<? extends AwsCredentialsIdentity> request) {
        if (request.request().firstMatchingHeader("x-amz-checksum-crc32c").isEmpty()) {
            return standard.signer().sign(request);
        }
        SignedRequest headers = standard.signer()
                .sign(request.toBuilder()
                        .payload(null)
                        .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(CHUNK_ENCODING_ENABLED, false)
                        .build());
        return headers.toBuilder().payload(request.payload().orElse(null)).build();
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return standard.signer().signAsync(request);
    }
}
