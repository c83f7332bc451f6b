package io.tidemark.store.s3;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** Finds out whether a store would still take a request that the network has held up. */
record OldSignatures(S3Client client) {
    /** A store also refuses a time that has not come, which says nothing of later. */
    boolean areRefused(Instant signed, S3Address object) {
        return S3Errors.call("read", object, () -> {
            ChecksummedPayloadScheme.SIGNED_BY.set(Clock.fixed(signed, ZoneOffset.UTC));
            try {
                client.getObjectAsBytes(get -> get.bucket(object.bucket())
                        .key(object.key())
                        .overrideConfiguration(call -> call.addPlugin(GatedClient.ONE_TRY)));
                return false;
            } catch (S3Exception reply) {
                if (reply.statusCode() != HttpStatusCode.FORBIDDEN) {
                    throw reply;
                }
                return S3Errors.denies(reply)
                        && reply.awsErrorDetails()
                                .sdkHttpResponse()
                                .firstMatchingHeader("Date")
                                .map(DateUtils::parseRfc1123Date)
                                .filter(signed::isBefore)
                                .isPresent();
            } finally {
                ChecksummedPayloadScheme.SIGNED_BY.remove();
            }
        });
    }
}
