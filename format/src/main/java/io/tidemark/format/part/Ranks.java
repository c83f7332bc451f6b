package io.tidemark.format.part;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The {@link Rank} of each row of a part. Its writer puts them into the sidecar, so that a commit need not read the data file.
 *
 * <pre>section = rank:i64le*, unranked:roaring</pre>
 *
 * @param unranked the deletes that hold no value, and so remove whatever row is there
 */
@SuppressWarnings("ArrayRecordComponent")
public record Ranks(long[] values, RoaringBitmap unranked) {
    private static final long SECTION = Long.MAX_VALUE - 2;

    /** Takes a part's rows in order. */
    static final class Builder {
        private final Column column;
        private final int place;
        private final @Nullable Omissions ofDeletes;
        private final LongStream.Builder values = LongStream.builder();
        private final RoaringBitmap unranked = new RoaringBitmap();
        private int count;

        /** @param ofDeletes tells a delete that lacks the column from one that has a null there. Null for rows. */
        Builder(Column column, int place, @Nullable Omissions ofDeletes) {
            this.column = column;
            this.place = place;
            this.ofDeletes = ofDeletes;
        }

        /** @param number of the row, for errors */
        void add(Object[] row, long number) {
            if (row[place] == null && ofDeletes != null && ofDeletes.of(count).contains(column.id())) {
                unranked.add(count);
                values.add(Rank.LEAST);
            } else {
                try {
                    values.add(Rank.of(column, row[place]));
                } catch (TidemarkException e) {
                    throw ErrorCode.INVALID.error(
                            "Invalid row " + number + ": " + e.getMessage()
                                    + (ofDeletes == null
                                            ? ""
                                            : ". To delete whatever row is there, leave the column out."),
                            e);
                }
            }
            count++;
        }

        Ranks build() {
            return new Ranks(values.build().toArray(), unranked);
        }
    }

    public static Ranks readFrom(ParquetReader file, Column column) {
        Builder ranks = new Builder(column, 0, null);
        file.rows(List.of(column)).forEachRemaining(row -> ranks.add(row, ranks.count + 1L));
        return ranks.build();
    }

    static Ranks ofPlainDeletes(int count) {
        return new Ranks(new long[count], RoaringBitmap.bitmapOfRange(0, count));
    }

    /** Empty if its writer knew of no such column. */
    static Optional<Ranks> in(Sidecar sidecar, String location) {
        return Optional.ofNullable(sidecar.sections().get(SECTION)).map(section -> {
            Ranks ranks = new Ranks(new long[sidecar.rows()], new RoaringBitmap());
            ByteBuffer bytes = ByteBuffer.wrap(section).order(ByteOrder.LITTLE_ENDIAN);
            try {
                bytes.asLongBuffer().get(ranks.values);
                ranks.unranked.deserialize(
                        bytes.position(Long.BYTES * sidecar.rows()).slice());
            } catch (IOException | RuntimeException e) {
                throw new DamagedObjectException(location, "its ranks cannot be read", e);
            }
            return ranks;
        });
    }

    Sidecar addTo(Sidecar sidecar) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * values.length + unranked.serializedSizeInBytes())
                .order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(values);
        unranked.serialize(bytes.position(Long.BYTES * values.length));
        return sidecar.with(SECTION, bytes.array());
    }
}
