package io.tidemark.engine.backup;

import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.job.Groups;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Moves objects from a cluster into its backup, under the same names. */
final class Copier {
    private static final int PARALLEL_OBJECTS = 8;
    private static final int OBJECTS_PER_DELETE = 1000;
    private static final int READ_BYTES = 8 << 20;
    private static final long UNCOUNTED_BYTES = 256 << 10;

    /** An upload to a bucket has several parts under way. */
    private static final long MOST_BYTES_OF_AN_UPLOAD = 64 << 20;

    final Scheduler scheduler;
    final ObjectStore cluster;
    final ObjectStore backup;
    final BackupProgress progress;
    private final boolean toABucket;

    /** Until the backup's endpoint has proved unable to read the cluster's bucket. */
    private volatile boolean storeCopies;

    Copier(Scheduler scheduler, ObjectStore cluster, ObjectStore backup, BackupProgress progress) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.backup = backup;
        this.progress = progress;
        this.toABucket = Locations.isS3Uri(backup.uriOf(""));
        this.storeCopies = toABucket;
    }

    /** By location. */
    static Map<String, ObjectInfo> listing(ObjectStore store, List<String> folders) {
        return folders.stream()
                .flatMap(folder -> store.list(folder, Integer.MAX_VALUE).stream())
                .collect(Collectors.toMap(ObjectInfo::location, object -> object, (first, _) -> first));
    }

    /** Returns those that it has copied. The others had left the cluster. */
    List<ObjectInfo> copy(List<ObjectInfo> objects) {
        AtomicLong waiting =
                new AtomicLong(objects.stream().mapToLong(ObjectInfo::size).sum());
        progress.waitingBytes.addAndGet(waiting.get());
        LongConsumer moved = bytes -> {
            waiting.addAndGet(-bytes);
            progress.waitingBytes.addAndGet(-bytes);
            progress.copiedBytes.addAndGet(bytes);
        };
        try {
            return scheduler
                    .map(
                            objects,
                            PARALLEL_OBJECTS,
                            object -> copy(object, moved) ? List.of(object) : List.<ObjectInfo>of())
                    .stream()
                    .flatMap(List::stream)
                    .toList();
        } finally {
            progress.waitingBytes.addAndGet(-waiting.get());
        }
    }

    void remove(List<String> locations) {
        for (List<String> group : Groups.ofSize(locations, OBJECTS_PER_DELETE)) {
            progress.requireWanted();
            backup.delete(group);
            progress.removedObjects.addAndGet(group.size());
        }
    }

    private boolean copy(ObjectInfo object, LongConsumer moved) {
        progress.requireWanted();
        String uri = storeCopies && object.size() > UNCOUNTED_BYTES ? cluster.uriOf(object.location()) : "";
        boolean asks = Locations.isS3Uri(uri);
        try {
            if (asks && backup.copyWithin(new ObjectInfo(uri, object.size(), object.etag()), object.location())) {
                moved.accept(object.size());
            } else {
                passThrough(object, moved);
                if (asks && object.size() <= MOST_BYTES_OF_AN_UPLOAD) {
                    storeCopies = false;
                }
            }
        } catch (MissingObjectException e) {
            return false;
        }
        progress.copiedObjects.incrementAndGet();
        return true;
    }

    private void passThrough(ObjectInfo object, LongConsumer moved) {
        if (object.size() <= UNCOUNTED_BYTES) {
            backup.put(object.location(), cluster.get(object.location()));
            moved.accept(object.size());
            return;
        }
        int bufferBytes = (int) Math.min(object.size(), READ_BYTES);
        long heapBytes = bufferBytes + (toABucket ? Math.min(2 * object.size(), MOST_BYTES_OF_AN_UPLOAD) : 0);
        HeapGate.during(scheduler, scheduler.heap().claim(HeapAccount.BULK), heapBytes, () -> {
            byte[] buffer = new byte[bufferBytes];
            try (Upload upload = backup.upload(object.location())) {
                for (long offset = 0; offset < object.size(); offset += bufferBytes) {
                    progress.requireWanted();
                    int length = (int) Math.min(bufferBytes, object.size() - offset);
                    cluster.read(new Slice(object.location(), offset, length), null, buffer, 0);
                    upload.write(buffer, 0, length);
                    moved.accept(length);
                }
                upload.finish();
            }
            return true;
        });
    }
}
