package io.tidemark.engine.follow;

import io.tidemark.format.key.KeyHash;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** Stands for a set of positions. Those of sets with none in common add up. */
public record DeadRows(int count, long hash) {
    static final DeadRows NONE = new DeadRows(0, 0);

    static DeadRows of(int position) {
        return new DeadRows(
                1,
                KeyHash.of(ByteBuffer.allocate(Integer.BYTES).putInt(position).array()));
    }

    static DeadRows of(RoaringBitmap positions) {
        return positions.stream().mapToObj(DeadRows::of).reduce(NONE, DeadRows::plus);
    }

    DeadRows plus(DeadRows others) {
        return new DeadRows(count + others.count, hash + others.hash);
    }
}
