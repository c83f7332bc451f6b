package io.tidemark.engine.liveness;

import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The keys that were deleted after a retained instant, by key or by condition. Some that were only replaced are among them. */
public record DeletesSince(Readers readers, TableState table, long after) {
    private static final int PARALLEL_READS = 8;
    private static final int FILES_PER_STEP = 64;
    private static final int ROWS_PER_STEP = 1 << 14;

    /** Gives batches of their {@link KeyHash}es, from several threads. */
    public void readHashes(Consumer<long[]> batches) {
        List<PartKeys> deletes = table.tail().keysBetween(after, table.instant()).stream()
                .filter(part -> table.files().addedBy(part) == null)
                .toList();
        readers.scheduler().map(deletes, PARALLEL_READS, part -> {
            batches.accept(readers.keySets().hashes(part.keys()));
            return part;
        });
        // A deletion by condition has no keys, and a settled commit no longer has them. Only the rows that they killed
        // tell.
        table.snapshots().tailMap(after, false).descendingMap().values().stream()
                .filter(snapshot ->
                        !snapshot.compaction() && !table.tail().commits().containsKey(snapshot.instant()))
                .findFirst()
                .ifPresent(last -> readKilledThrough(last.instant(), batches));
    }

    private void readKilledThrough(long instant, Consumer<long[]> batches) {
        FileQuery withNewVector = FileQuery.with(FileTrait.WITH_VECTOR)
                .and(new FileQuery(
                        file -> Math.max(file.foldedThrough(), VectorRef.deletedAt(file)) > after,
                        FileQuery.ANY.places()));
        FileQuery deletedWhole =
                FileQuery.removedThrough(instant).and(new FileQuery(this::wasDeletedWhole, FileQuery.ANY.places()));
        table.retainedFiles(withNewVector.or(deletedWhole).or(FileQuery.withId(idsInNewRuns()::contains)))
                .filter(file -> file.removedAt() > after)
                .gather(Gatherers.windowFixed(FILES_PER_STEP))
                .forEach(files -> {
                    List<DeletionVector> vectors = new Liveness(
                                    readers,
                                    table.schema().keyColumns(),
                                    LoggedDeletes.of(table.tail().log(), files))
                            .vectors(files);
                    readers.scheduler()
                            .map(IntStream.range(0, files.size()).boxed().toList(), PARALLEL_READS, i -> {
                                DeletionVector vector = vectors.get(i);
                                DataFile file = files.get(i);
                                RoaringBitmap dead = wasDeletedWhole(file)
                                        ? RoaringBitmap.bitmapOfRange(0, file.rows())
                                        : vector.deadAt(instant);
                                readKeys(file, RoaringBitmap.andNot(dead, vector.deadAt(after)), batches);
                                return i;
                            });
                });
    }

    private boolean wasDeletedWhole(DataFile file) {
        return table.snapshots().get(file.removedAt()) instanceof Snapshot removal && !removal.compaction();
    }

    private Set<Long> idsInNewRuns() {
        List<DeleteLogRun> runs = table.tail().log().runs().values().stream()
                .filter(run -> run.through() > after)
                .toList();
        AddressRanges all = AddressRanges.of(0, Address.of(table.files().nextId(), 0));
        Set<Long> ids = new HashSet<>();
        for (Supplier<DigestRows> stretch :
                readers.deletes().inStretches(DeleteLogRun.shardsOf(runs), all, ROWS_PER_STEP)) {
            DigestRows deletes = stretch.get();
            IntStream.range(0, deletes.size())
                    .filter(delete -> deletes.value(delete) > after)
                    .forEach(delete -> ids.add(Address.fileId(deletes.key(delete))));
        }
        return ids;
    }

    private void readKeys(DataFile file, RoaringBitmap positions, Consumer<long[]> batches) {
        List<Column> key = table.schema().keyColumns();
        KeyEncoder encoder = new KeyEncoder(key);
        while (!positions.isEmpty()) {
            RoaringBitmap step = positions.limit(ROWS_PER_STEP);
            positions.andNot(step);
            batches.accept(readers.parquet().open(file.source()).fetch(key, step.toArray()).stream()
                    .mapToLong(row -> KeyHash.of(encoder.encode(row)))
                    .toArray());
        }
    }
}
