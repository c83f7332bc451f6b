package io.tidemark.store.s3;

import io.tidemark.core.Buffers;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Holds one part in memory. An object that fits in it is a single put, and a larger one a multipart upload. */
final class S3Upload extends Upload {
    static final int PART_BYTES = 16 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(S3Upload.class);

    private final S3Client client;
    private final S3Address object;
    private final List<CompletedPart> parts = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int filled;
    private @Nullable String uploadId;
    private boolean closed;

    S3Upload(S3Client client, S3Address object) {
        this.client = client;
        this.object = object;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        requireOpen();
        for (int done = 0; done < length; ) {
            if (filled == PART_BYTES) {
                sendOrDiscard(this::sendPart);
            }
            int count = Math.min(length - done, PART_BYTES - filled);
            if (filled + count > buffer.length) {
                byte[] larger = Buffers.take(Math.min(PART_BYTES, Math.max(filled + count, 4 * buffer.length)));
                System.arraycopy(buffer, 0, larger, 0, filled);
                Buffers.giveBack(buffer);
                buffer = larger;
            }
            System.arraycopy(bytes, offset + done, buffer, filled, count);
            filled += count;
            done += count;
        }
    }

    @Override
    public void finish() {
        requireOpen();
        sendOrDiscard(uploadId == null ? () -> new Payload(buffer, filled).putAt(client, object) : this::complete);
        close();
    }

    @Override
    public void close() {
        closed = true;
        Buffers.giveBack(buffer);
        buffer = new byte[0];
        String abandoned = uploadId;
        uploadId = null;
        if (abandoned != null) {
            try {
                client.abortMultipartUpload(
                        abort -> abort.bucket(object.bucket()).key(object.key()).uploadId(abandoned));
            } catch (SdkException e) {
                LOG.warn("Cannot discard the unfinished upload of {}: {}", object, e.getMessage());
            }
        }
    }

    private void sendPart() {
        if (uploadId == null) {
            uploadId = client.createMultipartUpload(create -> create.bucket(object.bucket())
                            .key(object.key())
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32_C))
                    .uploadId();
        }
        Payload payload = new Payload(buffer, filled);
        String checksum = payload.crc32c();
        int number = parts.size() + 1;
        String etag = client.uploadPart(
                        part -> part.bucket(object.bucket())
                                .key(object.key())
                                .uploadId(uploadId)
                                .partNumber(number)
                                .checksumCRC32C(checksum),
                        payload.body())
                .eTag();
        parts.add(CompletedPart.builder()
                .partNumber(number)
                .eTag(etag)
                .checksumCRC32C(checksum)
                .build());
        filled = 0;
    }

    private void complete() {
        sendPart();
        client.completeMultipartUpload(complete -> complete.bucket(object.bucket())
                .key(object.key())
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
        uploadId = null;
    }

    private void sendOrDiscard(Runnable request) {
        try {
            S3Errors.call("write", object, () -> {
                request.run();
                return true;
            });
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void requireOpen() {
        if (closed) {
            throw ErrorCode.UNAVAILABLE.error("Cannot write " + object + ": its upload has ended");
        }
    }
}
