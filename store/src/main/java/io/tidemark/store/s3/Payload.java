package io.tidemark.store.s3;

import io.tidemark.core.Envelope;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** The first bytes of an array as a request body, without the copy that the SDK's own factories make. */
record Payload(byte[] bytes, int length) {
    RequestBody body() {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes, 0, length), length, "application/octet-stream");
    }

    String crc32c() {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(Envelope.checksum(bytes, 0, length))
                        .array());
    }

    void putAt(S3Client client, S3Address object) {
        client.putObject(requestFor(object).build(), body());
    }

    /** With no second try, since the first may still land. */
    void putOnceAt(S3Client client, S3Address object) {
        client.putObject(
                requestFor(object)
                        .overrideConfiguration(call -> call.addPlugin(GatedClient.ONE_TRY))
                        .build(),
                body());
    }

    private PutObjectRequest.Builder requestFor(S3Address object) {
        return PutObjectRequest.builder()
                .bucket(object.bucket())
                .key(object.key())
                .contentLength((long) length)
                .checksumCRC32C(crc32c());
    }
}
