package io.tidemark.format.part;

import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.partition.Partitioner;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Deals some rows of an upload out to parts of one partition each. A later part replaces the rows of an earlier one, so a key
 * that comes again never goes to an earlier part than it was in. Its partition then gets a second one.
 */
final class PartitionedBatch {
    /**
     * @param partition null for the last, if it has the rows that no other part had room for
     * @param positions of its rows in the batch
     */
    record Share(@Nullable Partition partition, RoaringBitmap positions) {}

    private PartitionedBatch() {}

    /** In the order in which they must be committed. */
    static List<Share> deal(Schema schema, List<Object[]> rows, int mostPartitioned) {
        Partitioner partitioner = Partitioner.ofWholeRows(schema);
        List<Partition> partitions = rows.stream().map(partitioner::of).toList();
        if (partitions.stream().allMatch(partitions.get(0)::equals)) {
            return List.of(new Share(partitions.get(0), RoaringBitmap.bitmapOfRange(0, rows.size())));
        }
        Function<Object[], ByteBuffer> keyOf = schema.keyed() ? keysIn(schema) : null;
        List<Share> shares = new ArrayList<>();
        Share mixed = new Share(null, new RoaringBitmap());
        Map<Partition, Integer> lastOfPartition = new HashMap<>();
        Map<ByteBuffer, Integer> lastOfKey = new HashMap<>();
        for (int position = 0; position < rows.size(); position++) {
            Partition partition = partitions.get(position);
            ByteBuffer key = keyOf == null ? null : keyOf.apply(rows.get(position));
            int number = lastOfPartition.getOrDefault(partition, -1);
            if (number < lastOfKey.getOrDefault(key, 0)) {
                number = shares.size();
                if (number < mostPartitioned) {
                    shares.add(new Share(partition, new RoaringBitmap()));
                    lastOfPartition.put(partition, number);
                }
            }
            (number < shares.size() ? shares.get(number) : mixed).positions.add(position);
            if (key != null) {
                lastOfKey.put(key, number);
            }
        }
        if (!mixed.positions.isEmpty()) {
            shares.add(mixed);
        }
        return shares;
    }

    private static Function<Object[], ByteBuffer> keysIn(Schema schema) {
        KeyEncoder encoder = new KeyEncoder(schema.keyColumns());
        int[] places =
                schema.keyColumns().stream().mapToInt(schema.columns()::indexOf).toArray();
        return row -> {
            Object[] key = new Object[places.length];
            Arrays.setAll(key, i -> row[places[i]]);
            return ByteBuffer.wrap(encoder.encode(key));
        };
    }
}
