package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyLimit;
import org.jspecify.annotations.Nullable;

/** Collects a part's entries for one index: as an {@link UnsortedShard} while they fit one, and else as a sorted one. */
public final class PartEntries {
    private static final int MOST_KEY_BYTES = 448 << 10;

    private final Layout layout;
    private byte[] lengths = {};
    private byte[] keyBytes = {};
    private int count;
    private int keyByteCount;
    private @Nullable RunBuilder run;

    public PartEntries(Layout layout) {
        this.layout = layout;
    }

    /** Takes the keys of the next rows. */
    public void add(KeyBatch keys) {
        if (run == null && !keep(keys)) {
            run = new RunBuilder(layout);
            run.add(UnsortedShard.open(sealKept(), "a part being written"));
        }
        if (run != null) {
            run.add(layout == Layout.SORTED ? KeyLimit.check(keys) : keys);
        }
    }

    public boolean sorted() {
        return run != null;
    }

    /** Ends the collector's use. */
    public byte[] finish() {
        return run == null ? sealKept() : run.finish().bytes();
    }

    /** Returns false, having kept none, if they don't all fit. */
    private boolean keep(KeyBatch keys) {
        int[] offsets = keys.offsets();
        int bytes = offsets[keys.count()] - offsets[0];
        if (keys.keyRows() != null
                || keys.count() > UnsortedShard.MOST_ROWS - count
                || bytes > MOST_KEY_BYTES - keyByteCount) {
            return false;
        }
        lengths = withRoom(lengths, count, keys.count());
        keyBytes = withRoom(keyBytes, keyByteCount, bytes);
        for (int i = 0; i < keys.count(); i++) {
            int length = offsets[i + 1] - offsets[i];
            if (length > UnsortedShard.LONGEST_KEY) {
                return false;
            }
            lengths[count + i] = (byte) length;
        }
        System.arraycopy(keys.bytes(), offsets[0], keyBytes, keyByteCount, bytes);
        count += keys.count();
        keyByteCount += bytes;
        return true;
    }

    private static byte[] withRoom(byte[] buffer, int used, int more) {
        return more <= buffer.length - used ? buffer : Buffers.grow(buffer, used, used + Math.max(used, more));
    }

    private byte[] sealKept() {
        byte[] sealed = UnsortedShard.seal(lengths, count, keyBytes, keyByteCount);
        Buffers.giveBack(keyBytes);
        return sealed;
    }
}
