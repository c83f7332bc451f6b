package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.job.Groups;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Moves objects from a cluster into its backup. A copy appears only once its bytes have passed their check. */
final class Copier {
    private static final int PARALLEL_OBJECTS = 8;
    private static final int OBJECTS_PER_DELETE = 1000;
    private static final long UNCOUNTED_BYTES = 256 << 10;

    /** An upload to a bucket has several parts under way. */
    private static final long MOST_BYTES_OF_AN_UPLOAD = 64 << 20;

    interface Check {
        /** Throws {@link DamagedObjectException} unless the object is sound. It reads that from {@code bytes}. */
        void require(ObjectInfo object, ObjectStore bytes);
    }

    /** The objects that are in neither had left their store. */
    record Outcome(List<ObjectInfo> sound, SortedMap<String, DamagedObjectException> damaged) {}

    final Scheduler scheduler;
    final ObjectStore cluster;
    final ObjectStore backup;
    final BackupProgress progress;
    private final boolean toABucket;

    Copier(Scheduler scheduler, ObjectStore cluster, ObjectStore backup, BackupProgress progress) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.backup = backup;
        this.progress = progress;
        this.toABucket = Locations.isS3Uri(backup.uriOf(""));
    }

    /** By location. */
    static Map<String, ObjectInfo> listing(ObjectStore store, List<String> folders) {
        return folders.stream()
                .flatMap(folder -> store.list(folder, Integer.MAX_VALUE).stream())
                .collect(Collectors.toMap(ObjectInfo::location, object -> object, (first, _) -> first));
    }

    Outcome copy(List<ObjectInfo> objects, Check check) {
        return copy(objects, check, UnaryOperator.identity());
    }

    /** @param target gives each copy its name */
    Outcome copy(List<ObjectInfo> objects, Check check, UnaryOperator<String> target) {
        AtomicLong waiting =
                new AtomicLong(objects.stream().mapToLong(ObjectInfo::size).sum());
        progress.waitingBytes.addAndGet(waiting.get());
        LongConsumer moved = bytes -> {
            waiting.addAndGet(-bytes);
            progress.waitingBytes.addAndGet(-bytes);
            progress.copiedBytes.addAndGet(bytes);
        };
        try {
            return each(objects, object -> copy(object, check, target.apply(object.location()), moved));
        } finally {
            progress.waitingBytes.addAndGet(-waiting.get());
        }
    }

    /** For objects that the backup has. */
    Outcome checkCopies(List<ObjectInfo> copies, Check check) {
        return each(copies, copy -> check.require(copy, new Passage(backup, copy, (_, _) -> progress.requireWanted())));
    }

    void remove(List<String> locations) {
        for (List<String> group : Groups.ofSize(locations, OBJECTS_PER_DELETE)) {
            progress.requireWanted();
            backup.delete(group);
            progress.removedObjects.addAndGet(group.size());
        }
    }

    private Outcome each(List<ObjectInfo> objects, Consumer<ObjectInfo> work) {
        SortedMap<String, DamagedObjectException> damaged = new ConcurrentSkipListMap<>();
        List<List<ObjectInfo>> sound = scheduler.map(objects, PARALLEL_OBJECTS, object -> {
            progress.requireWanted();
            try {
                withRoomFor(object, () -> work.accept(object));
                return List.of(object);
            } catch (MissingObjectException gone) {
                return List.of();
            } catch (DamagedObjectException damage) {
                damaged.put(object.location(), damage);
                return List.of();
            }
        });
        return new Outcome(sound.stream().flatMap(List::stream).toList(), damaged);
    }

    private void withRoomFor(ObjectInfo object, Runnable work) {
        if (object.size() <= UNCOUNTED_BYTES) {
            work.run();
            return;
        }
        // A step, and what its check reads of it.
        long heapBytes = 2 * Math.min(object.size(), Passage.STEP_BYTES)
                + (toABucket ? Math.min(2 * object.size(), MOST_BYTES_OF_AN_UPLOAD) : 0);
        HeapGate.during(scheduler, scheduler.heap().claim(HeapAccount.BULK), heapBytes, () -> {
            work.run();
            return true;
        });
    }

    private void copy(ObjectInfo object, Check check, String target, LongConsumer moved) {
        try (Upload upload = object.size() <= UNCOUNTED_BYTES
                ? Upload.buffered(bytes -> backup.put(target, bytes))
                : backup.upload(target)) {
            Passage passage = new Passage(cluster, object, (bytes, length) -> {
                progress.requireWanted();
                upload.write(bytes, 0, length);
                moved.accept(length);
            });
            check.require(object, passage);
            passage.finish();
            upload.finish();
        }
        progress.copiedObjects.incrementAndGet();
    }
}
