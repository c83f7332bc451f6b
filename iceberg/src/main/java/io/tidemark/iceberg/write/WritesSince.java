package io.tidemark.iceberg.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.DeletesSince;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What others have committed since a client read the table. Its refusals are final, since Iceberg Java answers a conflict
 * by sending the same rows again.
 *
 * @param readWasSeen false if the client only may have read
 */
record WritesSince(TableState table, long readAt, boolean readWasSeen) {
    private static final int PARALLEL_READS = 16;
    private static final long MOST_HELD_KEYS = 8 << 20;
    private static final int MOST_FILES_WITH_NO_READ = 256;

    /** Gives the hashes of some keys in batches, from any threads. */
    private interface Hashes {
        void read(Consumer<long[]> batches);
    }

    /** Since the earliest instant that can still be read. */
    static WritesSince anyRead(TableState table) {
        Snapshot oldest = table.snapshots().isEmpty()
                ? null
                : table.snapshots().firstEntry().getValue();
        return new WritesSince(table, oldest == null || oldest.parentId() == 0 ? 0 : oldest.instant(), false);
    }

    /** Whether one of them, up to the instant, added a file that no filter can rule out. */
    boolean addedAFileBy(long instant) {
        return instant > readAt
                && added(instant).anyMatch(file -> file.binding().constants().isEmpty());
    }

    void requireNone() {
        if (!table.snapshots().isEmpty()
                && table.snapshots().lastEntry().getValue().lastWrite() > readAt) {
            throw conflict("has committed");
        }
    }

    /** An append replaces the rows of its keys, and its statement may have chosen them by which rows it found. */
    void requireNoKeyOf(List<ParquetSource> own, Storage context) {
        if (table.snapshots().isEmpty()) {
            return;
        }
        Snapshot oldest = table.snapshots().firstEntry().getValue();
        List<ParquetSource> others = added(table.instant()).toList();
        if ((oldest.parentId() != 0 && oldest.lastWrite() > readAt)
                || (!readWasSeen && others.size() > MOST_FILES_WITH_NO_READ)) {
            throw conflict("may have written one of its keys");
        }
        Hashes ownKeys = batches -> readHashes(own, context, batches);
        Hashes written = batches -> readHashes(others, context, batches);
        if (shareAKey(ownKeys, rowsOf(own), written, rowsOf(others), context)) {
            throw conflict("has written one of its keys");
        }
        Hashes deleted = new DeletesSince(Readers.of(context), table, readAt)::readHashes;
        AtomicLong deletes = new AtomicLong();
        deleted.read(batch -> deletes.addAndGet(batch.length));
        if (shareAKey(ownKeys, rowsOf(own), deleted, deletes.get(), context)) {
            throw conflict("has deleted one of its keys");
        }
    }

    /** By hashes, since a chance match only makes the client run its statement again. */
    private boolean shareAKey(Hashes few, long fewCount, Hashes many, long manyCount, Storage context) {
        if (fewCount > manyCount) {
            return shareAKey(many, manyCount, few, fewCount, context);
        }
        if (fewCount > MOST_HELD_KEYS) {
            throw conflict("may have written one of its keys");
        }
        return fewCount > 0
                && HeapGate.during(context.scheduler(), fewCount * Long.BYTES, "the keys of an append", () -> {
                    long[] held = new long[(int) fewCount];
                    AtomicInteger filled = new AtomicInteger();
                    few.read(batch -> System.arraycopy(batch, 0, held, filled.getAndAdd(batch.length), batch.length));
                    Arrays.sort(held);
                    AtomicBoolean shared = new AtomicBoolean();
                    many.read(batch -> {
                        if (Arrays.stream(batch).anyMatch(hash -> Arrays.binarySearch(held, hash) >= 0)) {
                            shared.set(true);
                        }
                    });
                    return shared.get();
                });
    }

    private void readHashes(List<ParquetSource> files, Storage context, Consumer<long[]> batches) {
        context.scheduler().map(files, PARALLEL_READS, file -> {
            context.parquet()
                    .open(file)
                    .readKeys(table.schema().keyColumns(), keys -> batches.accept(KeyHash.ofAll(keys)));
            return file;
        });
    }

    private Stream<ParquetSource> added(long through) {
        return table.snapshots().tailMap(readAt, false).values().stream()
                .takeWhile(snapshot -> snapshot.instant() <= through)
                .filter(snapshot -> !snapshot.compaction())
                .flatMap(snapshot -> table.files().addedAt(snapshot.instant()).stream())
                .map(DataFile::source);
    }

    private static long rowsOf(List<ParquetSource> files) {
        return files.stream().mapToLong(ParquetSource::rows).sum();
    }

    private TidemarkException conflict(String what) {
        if (!readWasSeen) {
            return ErrorCode.INVALID.error("Cannot commit the append: a recent commit " + what
                    + ", and the request has no cookie to show whether its statement read the table before that."
                    + " Nothing was changed. Let the proxy pass cookies on with their paths, or set the catalog option"
                    + " warehouse=writers in a job that runs no MERGE.");
        }
        return ErrorCode.INVALID.error("Cannot commit the append: since this client read the table, another writer "
                + what
                + ". Nothing was changed. Run the statement again, after REFRESH TABLE if Spark has cached the table."
                + " One that restores rows by time travel passes a minute later, or at once"
                + " if it reads the table `" + table.name() + "@INSTANT`.");
    }
}
