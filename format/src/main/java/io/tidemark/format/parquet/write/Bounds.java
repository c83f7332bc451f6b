package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.page.PlainValues;
import java.util.Arrays;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's least and greatest value, for other readers. Floats, wide decimals and long values go without. So do UUIDs:
 * Iceberg Java compares them as signed numbers, and would skip every chunk that has some of each sign.
 */
final class Bounds {
    private static final int MAX_VALUE_BYTES = 64;

    private final boolean integers;
    private boolean kept;
    private byte @Nullable [] least;
    private byte @Nullable [] greatest;

    Bounds(Leaf leaf) {
        this.integers = leaf.physical() == Physical.INT32 || leaf.physical() == Physical.INT64;
        Meaning.Kind kind = leaf.meaning().kind();
        this.kept = integers || kind == Meaning.Kind.TEXT || kind == Meaning.Kind.BYTES;
    }

    void omit() {
        kept = false;
    }

    void include(PlainValues values) {
        byte[] bytes = values.bytes();
        for (int i = 0; kept && i < values.count(); i++) {
            int start = values.start(i);
            int end = start + values.length(i);
            kept = end - start <= MAX_VALUE_BYTES;
            if (kept && (least == null || compare(bytes, start, end, least) < 0)) {
                least = Arrays.copyOfRange(bytes, start, end);
            }
            if (kept && (greatest == null || compare(bytes, start, end, greatest) > 0)) {
                greatest = Arrays.copyOfRange(bytes, start, end);
            }
        }
    }

    Statistics statistics(long nulls) {
        Statistics statistics = new Statistics().setNull_count(nulls);
        return kept && least != null ? statistics.setMin_value(least).setMax_value(greatest) : statistics;
    }

    private int compare(byte[] bytes, int start, int end, byte[] bound) {
        if (!integers) {
            return Arrays.compareUnsigned(bytes, start, end, bound, 0, bound.length);
        }
        return bound.length == Integer.BYTES
                ? Integer.compare(LittleEndian.getInt(bytes, start), LittleEndian.getInt(bound, 0))
                : Long.compare(LittleEndian.getLong(bytes, start), LittleEndian.getLong(bound, 0));
    }
}
