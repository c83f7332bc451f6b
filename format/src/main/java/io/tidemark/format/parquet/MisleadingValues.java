package io.tidemark.format.parquet;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.footer.StoredFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Finds what makes Iceberg's readers skip a row group wrongly: bounds of UUIDs, a NaN that the bounds leave out, and a -0.0
 * that a dictionary, a Bloom filter or a bound tells from 0.0. Only the chunks that the footer leaves in doubt are read.
 */
final class MisleadingValues {
    private static final int PARALLEL_READS = 8;
    private static final Set<Kind> KINDS = Set.of(Kind.UUID, Kind.FLOAT, Kind.DOUBLE);

    private record Doubt(Chunk chunk, long uncompressedBytes, boolean ofNaN, boolean ofZero) {}

    private MisleadingValues() {}

    static boolean canBeIn(Footer footer) {
        return footer.schema().leaves().stream()
                .anyMatch(leaf -> KINDS.contains(leaf.meaning().kind()));
    }

    static boolean areIn(StoredFile file, Footer footer, FileMetaData metadata, Scheduler scheduler) {
        // Where it does not count them, this writer orders NaN above all numbers.
        boolean boundsShowNaN = String.valueOf(metadata.getCreated_by()).startsWith("parquet-mr version");
        List<RowGroup> groups = metadata.getRow_groups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .toList();
        List<Doubt> doubts = new ArrayList<>();
        for (int i = 0; i < groups.size(); i++) {
            for (Chunk chunk : footer.groups().get(i).chunks()) {
                ColumnMetaData stored =
                        groups.get(i).getColumns().get(chunk.leaf().index()).getMeta_data();
                Statistics statistics = stored.isSetStatistics() ? stored.getStatistics() : new Statistics();
                // No filter reaches into a list or a map.
                if (chunk.leaf().maxRepetition() > 0 || !FileOutline.mayHoldValue(stored)) {
                    continue;
                }
                byte[] min = statistics.isSetMin_value() ? statistics.getMin_value() : statistics.getMin();
                byte[] max = statistics.isSetMax_value() ? statistics.getMax_value() : statistics.getMax();
                Kind kind = chunk.leaf().meaning().kind();
                if (kind == Kind.UUID && min != null) {
                    return true;
                }
                if (kind == Kind.FLOAT || kind == Kind.DOUBLE) {
                    double least = numberOf(min);
                    double greatest = numberOf(max);
                    boolean ofNaN = !Double.isNaN(greatest)
                            && (statistics.isSetNan_count() ? statistics.getNan_count() > 0 : !boundsShowNaN);
                    boolean ofZero = !(least > 0 || greatest < 0) && (greatest == 0 || listsItsValues(stored));
                    if (ofNaN || ofZero) {
                        doubts.add(new Doubt(chunk, stored.getTotal_uncompressed_size(), ofNaN, ofZero));
                    }
                }
            }
        }
        return scheduler
                .map(doubts, PARALLEL_READS, doubt -> holds(doubt, file, scheduler))
                .contains(true);
    }

    private static boolean listsItsValues(ColumnMetaData chunk) {
        return chunk.isSetBloom_filter_offset()
                || chunk.getEncodings().contains(Encoding.RLE_DICTIONARY)
                || chunk.getEncodings().contains(Encoding.PLAIN_DICTIONARY);
    }

    private static boolean holds(Doubt doubt, StoredFile file, Scheduler scheduler) {
        AtomicBoolean found = new AtomicBoolean();
        ChunkTurn.visit(file, doubt.chunk, doubt.uncompressedBytes, scheduler, (bytes, start, length) -> {
            double value = numberOf(bytes, start, length);
            if ((doubt.ofNaN && Double.isNaN(value)) || (doubt.ofZero && Double.compare(value, -0.0) == 0)) {
                found.set(true);
            }
        });
        return found.get();
    }

    /** NaN if there is no bound. */
    private static double numberOf(byte @Nullable [] bound) {
        return bound == null ? Double.NaN : numberOf(bound, 0, bound.length);
    }

    private static double numberOf(byte[] bytes, int start, int length) {
        ByteBuffer value = ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
        return switch (length) {
            case Float.BYTES -> value.getFloat();
            case Double.BYTES -> value.getDouble();
            default -> Double.NaN;
        };
    }
}
