package io.tidemark.format.parquet;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Finds how large a file's plain integers get. Only the chunks that have no statistics are read. */
record GreatestIntegers(StoredFile file, Footer footer, FileMetaData metadata, Scheduler scheduler) {
    Map<Integer, Long> of(Projection projection, Set<Integer> fields, long enough) {
        Map<Integer, Long> greatest = new HashMap<>();
        for (Projection.Source source : projection.sources()) {
            Column field = source.column();
            if (field != null
                    && fields.contains(field.id())
                    && (Conversions.isInteger(source.leaf().meaning().kind())
                            || source.leaf().meaning().kind() == Kind.DOUBLE)) {
                greatest.put(field.id(), of(source.leaf(), enough));
            }
        }
        return greatest;
    }

    private long of(Leaf leaf, long enough) {
        Kind kind = leaf.meaning().kind();
        List<RowGroup> groups = metadata.getRow_groups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .toList();
        LongAccumulator greatest = new LongAccumulator(Math::max, Long.MIN_VALUE);
        for (int i = 0; i < groups.size() && greatest.get() < enough; i++) {
            ColumnMetaData chunk = groups.get(i).getColumns().get(leaf.index()).getMeta_data();
            byte[] bound = chunk.isSetStatistics() ? chunk.getStatistics().getMax_value() : null;
            if (bound != null && bound.length == leaf.width()) {
                greatest.accumulate(numberAt(kind, bound, 0));
            } else if (FileOutline.mayHoldValue(chunk)) {
                ChunkTurn.visit(
                        file,
                        footer.groups().get(i).chunks().get(leaf.index()),
                        chunk.getTotal_uncompressed_size(),
                        scheduler,
                        (bytes, start, length) -> greatest.accumulate(numberAt(kind, bytes, start)));
            }
        }
        return greatest.get();
    }

    private static long numberAt(Kind kind, byte[] bytes, int start) {
        return switch (kind) {
            case INT32 -> LittleEndian.getInt(bytes, start);
            case UINT32 -> Integer.toUnsignedLong(LittleEndian.getInt(bytes, start));
            case DOUBLE -> (long) Double.longBitsToDouble(LittleEndian.getLong(bytes, start));
            default -> LittleEndian.getLong(bytes, start);
        };
    }
}
