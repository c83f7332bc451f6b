package io.tidemark.engine.backup;

import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an object, on which its check rides. What is read from front to back costs no further request, and is the very
 * bytes that are passed on. A reader finds this object under any name, so a twin cannot cover for it.
 */
final class Passage extends ForwardingStore {
    static final int STEP_BYTES = 8 << 20;

    private final ObjectInfo object;
    private final ObjIntConsumer<byte[]> onward;
    private final byte[] step;
    private final AtomicBoolean inUse = new AtomicBoolean();
    private long stepStart;
    private long stepEnd;

    /** @param onward gets each step's bytes and their number */
    Passage(ObjectStore store, ObjectInfo object, ObjIntConsumer<byte[]> onward) {
        super(store);
        this.object = object;
        this.onward = onward;
        this.step = new byte[(int) Math.min(object.size(), STEP_BYTES)];
        if (object.size() > 0) {
            advance();
        }
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        long end = slice.offset() + slice.length();
        if (end <= object.size() && object.size() == step.length) {
            System.arraycopy(step, (int) slice.offset(), target, targetOffset, (int) slice.length());
        } else if (end > object.size() || !tryInOrder(slice, target, targetOffset)) {
            inner.read(new Slice(object.location(), slice.offset(), slice.length()), null, target, targetOffset);
        }
    }

    @Override
    public void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        for (int i = 0; i < excerpt.parts().size(); i++) {
            visitor.accept(ByteBuffer.wrap(read(excerpt.parts().get(i))), i);
        }
    }

    /** Passes on the rest. */
    void finish() {
        while (stepEnd < object.size()) {
            advance();
        }
    }

    /** A check may read with several threads, and none waits for another. */
    private boolean tryInOrder(Slice slice, byte[] target, int targetOffset) {
        if (!inUse.compareAndSet(false, true)) {
            return false;
        }
        try {
            if (slice.offset() < stepStart || slice.offset() > stepEnd) {
                return false;
            }
            for (long at = slice.offset(), end = at + slice.length(); at < end; ) {
                if (at == stepEnd) {
                    advance();
                }
                int count = (int) (Math.min(end, stepEnd) - at);
                System.arraycopy(
                        step, (int) (at - stepStart), target, targetOffset + (int) (at - slice.offset()), count);
                at += count;
            }
            return true;
        } finally {
            inUse.set(false);
        }
    }

    private void advance() {
        int length = (int) Math.min(step.length, object.size() - stepEnd);
        // A read that fails may leave anything in the array.
        stepStart = stepEnd;
        inner.read(new Slice(object.location(), stepStart, length), null, step, 0);
        onward.accept(step, length);
        stepEnd += length;
    }
}
