package io.tidemark.store.s3;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Put-if-absent. MinIO locks the key of such a put while it waits for the body, so a sender that is cut off would stop a
 * log for 30 s. There the body goes ahead as a multipart upload, and only its completion is conditional.
 * See journal/bugs/minio-locks-a-slot-during-a-put.md.
 */
final class ConditionalPuts {
    private static final Logger LOG = LoggerFactory.getLogger(ConditionalPuts.class);

    /** Other servers ask for these names before they exist. */
    private static final Pattern AWAITED =
            Pattern.compile("log/[^/]+/(slots|boundaries|witness/copies)/|witness/[^/]+/copies/|catalog/@panel/");

    /** A proxy may replace the header that names the server. */
    private static final Pattern MINIOS_HOST_ID = Pattern.compile("[0-9a-f]{64}");

    private static final int STAGED_RACERS = 2;

    private final S3Client client;
    private volatile boolean minio;
    private volatile boolean stages;

    ConditionalPuts(S3Client client) {
        this.client = client;
    }

    boolean put(String key, S3Address object, byte[] bytes) {
        if (!stages || !AWAITED.matcher(key).lookingAt()) {
            return putWhole(object, bytes);
        }
        try (S3Upload upload = new S3Upload(client, object)) {
            return stage(upload, bytes).getAsBoolean();
        }
    }

    /** Not every release of MinIO honours the condition on a completion, so races for these unused names must show it. */
    void chooseBy(List<S3Address> unused, Scheduler scheduler) {
        try {
            putWhole(unused.get(0), new byte[1]);
            stages = minio
                    && !scheduler
                            .map(unused.subList(1, unused.size()), 4, object -> hasOneWinner(object, scheduler))
                            .contains(false);
        } catch (SdkException | TidemarkException e) {
            LOG.info(
                    "The log is written with plain puts, since a test of multipart uploads failed: {}", e.getMessage());
        }
    }

    /** Servers of earlier releases make plain puts, so one of those races too. */
    private boolean hasOneWinner(S3Address object, Scheduler scheduler) {
        List<S3Upload> uploads = new ArrayList<>();
        try {
            List<BooleanSupplier> racers = new ArrayList<>(List.of(() -> putWhole(object, new byte[] {0})));
            for (byte racer = 1; racer <= STAGED_RACERS; racer++) {
                S3Upload upload = new S3Upload(client, object);
                uploads.add(upload);
                racers.add(stage(upload, new byte[] {racer}));
            }
            List<Boolean> won = scheduler.map(racers, racers.size(), BooleanSupplier::getAsBoolean);
            byte[] stored = client.getObjectAsBytes(
                            get -> get.bucket(object.bucket()).key(object.key()))
                    .asByteArray();
            return Collections.frequency(won, true) == 1
                    && Arrays.equals(stored, new byte[] {(byte) won.indexOf(true)});
        } finally {
            uploads.forEach(S3Upload::close);
        }
    }

    private static BooleanSupplier stage(S3Upload upload, byte[] bytes) {
        upload.write(bytes, 0, bytes.length);
        Runnable completion = upload.sendAllForAnAbsentKey();
        return () -> wins(completion);
    }

    private boolean putWhole(S3Address object, byte[] bytes) {
        return wins(() -> {
            // Log entries are small, so they keep the SDK's own checksum and a signature over the body.
            SdkHttpResponse reply = client.putObject(
                            put -> put.bucket(object.bucket())
                                    .key(object.key())
                                    .ifNoneMatch("*")
                                    .checksumAlgorithm(ChecksumAlgorithm.CRC32),
                            new Payload(bytes, bytes.length).body())
                    .sdkHttpResponse();
            minio = reply.firstMatchingHeader("Server").orElse("").startsWith("MinIO")
                    || MINIOS_HOST_ID
                            .matcher(reply.firstMatchingHeader("x-amz-id-2").orElse(""))
                            .matches();
        });
    }

    private static boolean wins(Runnable request) {
        try {
            request.run();
            return true;
        } catch (S3Exception e) {
            if (S3Errors.hasCode(e, "PreconditionFailed")) {
                return false;
            }
            throw e;
        }
    }
}
