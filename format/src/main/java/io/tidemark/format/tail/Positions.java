package io.tidemark.format.tail;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.format.vector.DeletionVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** An immutable set of rows of one part. */
public final class Positions {
    public static final Positions NONE = new Positions(new RoaringBitmap());

    private final RoaringBitmap rows;
    private final int count;

    /** It takes the bitmap over. */
    public Positions(RoaringBitmap rows) {
        rows.runOptimize();
        this.rows = rows;
        this.count = rows.getCardinality();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Positions decode(byte[] stored) {
        RoaringBitmap rows = new RoaringBitmap();
        try {
            rows.deserialize(ByteBuffer.wrap(stored));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Positions(rows);
    }

    @JsonValue
    byte[] encode() {
        ByteBuffer stored = ByteBuffer.allocate(rows.serializedSizeInBytes());
        rows.serialize(stored);
        return stored.array();
    }

    public boolean has(int position) {
        return count != 0 && rows.contains(position);
    }

    public int count() {
        return count;
    }

    public DeletionVector deletedAt(long instant) {
        return DeletionVector.of(rows, instant);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Positions same && rows.equals(same.rows);
    }

    @Override
    public int hashCode() {
        return count;
    }

    @Override
    public String toString() {
        return rows.toString();
    }
}
