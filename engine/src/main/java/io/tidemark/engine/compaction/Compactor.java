package io.tidemark.engine.compaction;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FineTimes;
import io.tidemark.format.parquet.GeoNotes;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.PreloadedFile;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rewrites files as one, without the rows that their vectors kill. */
public final class Compactor {
    /** Small files are opened ahead, because their time goes to waiting for the store. */
    private static final long READ_AHEAD_BYTES = 32 << 20;

    private static final int ROWS_BETWEEN_PAUSES = 64;
    private static final int READ_AHEAD_FILES = 8;
    private static final long MOST_BYTES_TO_READ_WHOLE = 2 << 20;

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
        return write(schema, inputs, readers.vectorsOf(inputs), location, null);
    }

    /**
     * Writes a lost output again, and returns whether that gave the very same file. Otherwise it stores nothing, since vectors
     * and index entries go by positions. A footer's checksum covers those of all its pages.
     */
    public boolean rewriteAs(ParquetSource lost, Schema schema, List<DataFile> files) {
        List<DeletionVector> now = readers.vectorsOf(files);
        long cut = firstInstantWith(files.stream().mapToLong(DataFile::rows).sum() - lost.rows(), now);
        List<DataFile> inputs = new ArrayList<>();
        List<DeletionVector> leftOut = new ArrayList<>();
        for (int i = 0; i < files.size(); i++) {
            DeletionVector then = DeletionVector.of(now.get(i).deadAt(cut), cut);
            if (then.size() < files.get(i).rows()) {
                inputs.add(files.get(i));
                leftOut.add(then);
            }
        }
        return write(schema, inputs, leftOut, lost.location(), lost).isPresent();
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

    private Optional<ParquetSource> write(
            Schema schema,
            List<DataFile> inputs,
            List<DeletionVector> vectors,
            String location,
            @Nullable ParquetSource original) {
        // An output of 0.6.0 has no such quirk, since it cut them.
        Set<Integer> fineTimes =
                original == null || Binding.CUT_TIMES.equals(original.binding().quirk())
                        ? fineTimesIn(schema, inputs, vectors)
                        : Set.of();
        try (Upload upload = context.store().upload(location)) {
            ParquetWriter writer = new ParquetWriter(schema.columns(), upload, fineTimes);
            GeoNotes geometries = new GeoNotes(schema.columns());
            Deque<CompletableFuture<Iterator<Object[]>>> ahead = new ArrayDeque<>();
            for (int next = 0; next < inputs.size(); next++) {
                int end = endOfReadAhead(inputs, next);
                for (int i = next + ahead.size(); i < end; i++) {
                    ParquetSource stored = inputs.get(i).source();
                    ParquetSource file = fineTimes.isEmpty()
                            ? stored
                            : stored.withBinding(stored.binding().keepingTimes());
                    DeletionVector vector = vectors.get(i);
                    ahead.add(context.scheduler().fork(() -> open(schema, file, vector, geometries)));
                }
                copyLiveRows(context.scheduler().await(ahead.remove()), vectors.get(next), writer);
            }
            ParquetSource written = writer.finish(location, geometries.common(), original);
            if (original != null
                    && (written.size() != original.size() || written.footerChecksum() != original.footerChecksum())) {
                return Optional.empty();
            }
            upload.finish();
            return Optional.of(written);
        }
    }

    private Set<Integer> fineTimesIn(Schema schema, List<DataFile> inputs, List<DeletionVector> vectors) {
        Set<Integer> fields = new HashSet<>();
        for (int i = 0; i < inputs.size(); i++) {
            context.scheduler().giveWay();
            DeletionVector vector = vectors.get(i);
            fields.addAll(FineTimes.fieldsOf(
                    readers.parquet(),
                    inputs.get(i).source(),
                    schema.columns(),
                    position -> vector.kills(position, Long.MAX_VALUE)));
        }
        return fields;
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

    private Iterator<Object[]> open(Schema schema, ParquetSource source, DeletionVector vector, GeoNotes geometries) {
        ParquetFiles parquet = source.size() > MOST_BYTES_TO_READ_WHOLE
                ? readers.parquet()
                : new ParquetFiles(new PreloadedFile(context.store(), source), context.scheduler(), context.cache());
        ParquetReader reader = parquet.openForCopy(source);
        geometries.add(reader);
        Iterator<Object[]> rows =
                reader.rowsSkipping(schema.columns(), position -> vector.kills(position, Long.MAX_VALUE));
        // Asking makes the reader fetch its first rows.
        return rows.hasNext() ? rows : Collections.emptyIterator();
    }

    private void copyLiveRows(Iterator<Object[]> rows, DeletionVector vector, ParquetWriter writer) {
        for (int position = 0; rows.hasNext(); position++) {
            if (position % ROWS_BETWEEN_PAUSES == 0) {
                context.scheduler().giveWay();
            }
            Object[] row = rows.next();
            if (!vector.kills(position, Long.MAX_VALUE)) {
                writer.write(row);
            }
        }
    }
}
