package io.tidemark.engine.compaction;

import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.parquet.GeoNotes;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.PreloadedFile;
import io.tidemark.format.partition.Partitioner;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Rewrites files as one, or as one for each partition, without the rows that their vectors kill. */
public final class Compactor {
    /** Small files are opened ahead, because their time goes to waiting for the store. */
    private static final long READ_AHEAD_BYTES = 32 << 20;

    private static final int ROWS_BETWEEN_PAUSES = 64;
    private static final int READ_AHEAD_FILES = 8;
    private static final long MOST_BYTES_TO_READ_WHOLE = 2 << 20;

    /** Bounds a compaction's record and its passes over the inputs. A later round takes the rest. */
    private static final int MOST_PARTITIONS = 256;

    /** Several files are written at once, each of which holds a row group. */
    private static final long GROUP_BYTES_OF_A_SHARE = ParquetWriter.GROUP_BYTES / 8;

    private static final long BYTES_OF_OPEN_SHARES = 2 * ParquetWriter.GROUP_BYTES;

    /** @param rows its rows' places among all that survived */
    record Share(ParquetSource file, RoaringBitmap rows) {}

    /** @param rows as in a {@link Share}, or null for all */
    private record Target(
            @Nullable Partition partition, @Nullable RoaringBitmap rows) {
        boolean takes(int place) {
            return rows == null || rows.contains(place);
        }
    }

    private final Storage context;
    private final Readers readers;

    public Compactor(Storage context) {
        this.context = context;
        this.readers = Readers.of(context);
    }

    /** Writes nothing if no row is left. */
    public Optional<ParquetSource> rewrite(Schema schema, List<DataFile> files, String location) {
        List<DataFile> inputs = files.stream().filter(Compactor::hasLiveRows).toList();
        if (inputs.isEmpty()) {
            return Optional.empty();
        }
        Target all = new Target(commonPartition(inputs), null);
        return write(schema, inputs, readers.vectorsOf(inputs), List.of(all), () -> location, null).stream()
                .findFirst();
    }

    /** Null unless they all have the same. */
    static @Nullable Partition commonPartition(List<DataFile> files) {
        Partition first = files.getFirst().partition();
        return files.stream().allMatch(file -> Objects.equals(file.partition(), first)) ? first : null;
    }

    List<Share> partition(Schema schema, List<DataFile> files, Supplier<String> names) {
        List<DataFile> inputs = files.stream().filter(Compactor::hasLiveRows).toList();
        List<DeletionVector> vectors = readers.vectorsOf(inputs);
        List<Target> targets = targetsIn(schema, inputs, vectors);
        long mostRows = targets.stream()
                .mapToLong(target -> Objects.requireNonNull(target.rows).getLongCardinality())
                .max()
                .orElse(0);
        long bytesOfEach = GROUP_BYTES_OF_A_SHARE + ParquetWriter.pageBytes(schema.columns(), mostRows);
        List<Share> shares = new ArrayList<>();
        for (List<Target> pass : Groups.ofSize(targets, (int) Math.max(1, BYTES_OF_OPEN_SHARES / bytesOfEach))) {
            Iterator<ParquetSource> written =
                    write(schema, inputs, vectors, pass, names, null).iterator();
            pass.forEach(target -> shares.add(new Share(written.next(), Objects.requireNonNull(target.rows))));
        }
        return shares;
    }

    /**
     * Writes a lost output again, and returns whether that gave the very same file. Otherwise it stores nothing, since vectors
     * and index entries go by positions. A footer's checksum covers those of all its pages.
     *
     * @param survivors the rows of all the outputs of its compaction
     */
    public boolean rewriteAs(DataFile lost, long survivors, Schema schema, List<DataFile> files) {
        List<DeletionVector> now = readers.vectorsOf(files);
        long cut = firstInstantWith(files.stream().mapToLong(DataFile::rows).sum() - survivors, now);
        List<DataFile> inputs = new ArrayList<>();
        List<DeletionVector> leftOut = new ArrayList<>();
        for (int i = 0; i < files.size(); i++) {
            DeletionVector then = DeletionVector.of(now.get(i).deadAt(cut), cut);
            if (then.size() < files.get(i).rows()) {
                inputs.add(files.get(i));
                leftOut.add(then);
            }
        }
        List<Target> targets = schema.partitioned() && commonPartition(files) == null
                ? targetsIn(schema, inputs, leftOut)
                : List.of(new Target(lost.partition(), null));
        return lost.part() < targets.size()
                && !write(
                                schema,
                                inputs,
                                leftOut,
                                List.of(targets.get(lost.part())),
                                lost.source()::location,
                                lost.source())
                        .isEmpty();
    }

    /** The vectors may have grown since the compaction read them. */
    private static long firstInstantWith(long deadRows, List<DeletionVector> vectors) {
        long low = 1;
        for (long high = Long.MAX_VALUE; low < high; ) {
            long middle = (low + high) >>> 1;
            if (vectors.stream()
                            .mapToLong(vector -> vector.deadAt(middle).getLongCardinality())
                            .sum()
                    < deadRows) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** In the order of their first rows. Those of the partitions that are too many come last, together. */
    private List<Target> targetsIn(Schema schema, List<DataFile> inputs, List<DeletionVector> vectors) {
        Partitioner partitioner = Partitioner.ofItsColumns(schema);
        Map<Partition, RoaringBitmap> byPartition = new LinkedHashMap<>();
        RoaringBitmap rest = new RoaringBitmap();
        forEachLiveRow(partitioner.columns(), inputs, vectors, _ -> {}, (row, place) -> {
            Partition partition = partitioner.of(row);
            if (byPartition.size() < MOST_PARTITIONS) {
                byPartition.computeIfAbsent(partition, _ -> new RoaringBitmap());
            }
            byPartition.getOrDefault(partition, rest).add(place);
        });
        return Stream.concat(
                        byPartition.entrySet().stream().map(rows -> new Target(rows.getKey(), rows.getValue())),
                        Stream.of(new Target(null, rest)).filter(_ -> !rest.isEmpty()))
                .toList();
    }

    /** Writes the targets in one pass over the inputs. It stores and returns nothing if one does not equal the original. */
    private List<ParquetSource> write(
            Schema schema,
            List<DataFile> inputs,
            List<DeletionVector> vectors,
            List<Target> targets,
            Supplier<String> names,
            @Nullable ParquetSource original) {
        List<String> locations = Stream.generate(names).limit(targets.size()).toList();
        List<Upload> uploads = new ArrayList<>();
        try {
            List<ParquetWriter> writers = new ArrayList<>();
            for (int i = 0; i < targets.size(); i++) {
                uploads.add(context.store().upload(locations.get(i)));
                writers.add(new ParquetWriter(
                        schema.columns(),
                        uploads.getLast(),
                        targets.get(i).rows == null ? ParquetWriter.GROUP_BYTES : GROUP_BYTES_OF_A_SHARE));
            }
            GeoNotes geometries = new GeoNotes(schema.columns());
            forEachLiveRow(schema.columns(), inputs, vectors, geometries::add, (row, place) -> {
                for (int i = 0; i < targets.size(); i++) {
                    if (targets.get(i).takes(place)) {
                        writers.get(i).write(row);
                        return;
                    }
                }
            });
            List<ParquetSource> written = IntStream.range(0, targets.size())
                    .mapToObj(i -> writers.get(i)
                            .finish(locations.get(i), geometries.common(), original)
                            .inPartition(targets.get(i).partition))
                    .toList();
            if (original != null
                    && (written.getFirst().size() != original.size()
                            || written.getFirst().footerChecksum() != original.footerChecksum())) {
                return List.of();
            }
            context.scheduler().map(uploads, uploads.size(), upload -> {
                upload.finish();
                return true;
            });
            return written;
        } finally {
            uploads.forEach(Upload::close);
        }
    }

    /** Gives each row with its place among the live ones. */
    private void forEachLiveRow(
            List<Column> columns,
            List<DataFile> inputs,
            List<DeletionVector> vectors,
            Consumer<ParquetReader> opened,
            ObjIntConsumer<Object[]> visitor) {
        Deque<CompletableFuture<Iterator<Object[]>>> ahead = new ArrayDeque<>();
        int place = 0;
        for (int next = 0; next < inputs.size(); next++) {
            int end = endOfReadAhead(inputs, next);
            for (int i = next + ahead.size(); i < end; i++) {
                DataFile file = inputs.get(i);
                DeletionVector vector = vectors.get(i);
                ahead.add(context.scheduler().fork(() -> open(columns, file, vector, opened)));
            }
            Iterator<Object[]> rows = context.scheduler().await(ahead.remove());
            DeletionVector vector = vectors.get(next);
            for (int position = 0; rows.hasNext(); position++) {
                if (position % ROWS_BETWEEN_PAUSES == 0) {
                    context.scheduler().giveWay();
                }
                Object[] row = rows.next();
                if (!vector.kills(position, Long.MAX_VALUE)) {
                    visitor.accept(row, place++);
                }
            }
        }
    }

    private static boolean hasLiveRows(DataFile file) {
        return file.rows() > (file.vector() instanceof VectorRef vector ? vector.deadRows() : 0);
    }

    private static int endOfReadAhead(List<DataFile> files, int first) {
        int end = first + 1;
        long bytes = files.get(first).source().size();
        while (end < Math.min(files.size(), first + READ_AHEAD_FILES)) {
            bytes += files.get(end).source().size();
            if (bytes > READ_AHEAD_BYTES) {
                break;
            }
            end++;
        }
        return end;
    }

    private Iterator<Object[]> open(
            List<Column> columns, DataFile file, DeletionVector vector, Consumer<ParquetReader> opened) {
        ParquetSource source = file.source();
        ParquetFiles parquet = source.size() > MOST_BYTES_TO_READ_WHOLE
                ? readers.parquet()
                : new ParquetFiles(new PreloadedFile(context.store(), source), context.scheduler(), context.cache());
        ParquetReader reader = parquet.openForCopy(source);
        opened.accept(reader);
        Iterator<Object[]> rows = reader.rowsSkipping(columns, position -> vector.kills(position, Long.MAX_VALUE));
        // Asking makes the reader fetch its first rows.
        return rows.hasNext() ? rows : Collections.emptyIterator();
    }
}
