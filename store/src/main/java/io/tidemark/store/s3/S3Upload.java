package io.tidemark.store.s3;

import io.tidemark.core.Buffers;
import io.tidemark.core.Errand;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/**
 * An object that fits in one part is a single put. A larger one is a multipart upload, whose parts go out in the
 * background, a few at a time: one connection is slower than the writer.
 */
final class S3Upload extends Upload {
    static final int PART_BYTES = 16 << 20;
    /** The least that S3 takes. */
    static final int SMALL_PART_BYTES = 5 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(S3Upload.class);
    private static final int PARTS_IN_FLIGHT = 3;
    private static final Executor SENDERS = Executors.newCachedThreadPool(work -> {
        Thread thread = new Thread(work, "tidemark-upload");
        thread.setDaemon(true);
        return thread;
    });

    private final int partBytes;
    private final S3Client client;
    private final S3Address object;
    private final @Nullable S3Address mark;
    private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int filled;
    private @Nullable String uploadId;
    private boolean closed;

    /** @param mark a hidden object that is there while parts may be, so that {@link S3Multiparts} knows which key to ask for */
    S3Upload(S3Client client, S3Address object, @Nullable S3Address mark, int partBytes) {
        this.partBytes = partBytes;
        this.mark = mark;
        this.client = client;
        this.object = object;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        requireOpen();
        for (int done = 0; done < length; ) {
            if (filled == partBytes) {
                sendOrDiscard(this::sendPart);
            }
            int count = Math.min(length - done, partBytes - filled);
            if (filled + count > buffer.length) {
                byte[] larger = Buffers.take(
                        parts.isEmpty() ? Math.min(partBytes, Math.max(filled + count, 4 * buffer.length)) : partBytes);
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
    public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
        int earlier = parts.size();
        write(bytes, offset, length);
        return CompletableFuture.allOf(parts.subList(earlier, parts.size()).toArray(CompletableFuture<?>[]::new));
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
            // A part that lands after the abort would stay in the store.
            parts.forEach(part -> part.handle((sent, failure) -> true).join());
            try {
                client.abortMultipartUpload(
                        abort -> abort.bucket(object.bucket()).key(object.key()).uploadId(abandoned));
                unmark();
            } catch (SdkException e) {
                LOG.warn("Cannot discard the unfinished upload of {}: {}", object, e.getMessage());
            }
        }
    }

    private void sendPart() {
        if (uploadId == null) {
            if (mark != null) {
                new Payload(new byte[0], 0).putAt(client, mark);
            }
            uploadId = client.createMultipartUpload(create -> create.bucket(object.bucket())
                            .key(object.key())
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32_C))
                    .uploadId();
        }
        if (parts.size() >= PARTS_IN_FLIGHT) {
            await(parts.get(parts.size() - PARTS_IN_FLIGHT));
        }
        String id = uploadId;
        int number = parts.size() + 1;
        Payload payload = new Payload(buffer, filled);
        buffer = new byte[0];
        filled = 0;
        parts.add(CompletableFuture.supplyAsync(Errand.handOn(() -> upload(id, number, payload)), SENDERS));
    }

    private CompletedPart upload(String id, int number, Payload payload) {
        String checksum = payload.crc32c();
        String etag = client.uploadPart(
                        part -> part.bucket(object.bucket())
                                .key(object.key())
                                .uploadId(id)
                                .partNumber(number)
                                .contentLength((long) payload.length())
                                .checksumCRC32C(checksum),
                        payload.body())
                .eTag();
        Buffers.giveBack(payload.bytes());
        return CompletedPart.builder()
                .partNumber(number)
                .eTag(etag)
                .checksumCRC32C(checksum)
                .build();
    }

    private static CompletedPart await(CompletableFuture<CompletedPart> part) {
        try {
            return part.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void complete() {
        sendPart();
        List<CompletedPart> sent = parts.stream().map(S3Upload::await).toList();
        client.completeMultipartUpload(complete -> complete.bucket(object.bucket())
                .key(object.key())
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(sent)));
        uploadId = null;
        unmark();
    }

    private void unmark() {
        S3Address left = mark;
        if (left != null) {
            try {
                client.deleteObject(delete -> delete.bucket(left.bucket()).key(left.key()));
            } catch (SdkException | TidemarkException e) {
                LOG.warn("Cannot delete {}, which is left to cleanup: {}", left, e.getMessage());
            }
        }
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
