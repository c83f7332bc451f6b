package io.tidemark.format.tail;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.part.KeysRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A key set's directory, and perhaps its blocks. Offsets count from the start of the directory. */
final class KeyBlocks {
    private final int count;
    private final String location;
    /** Where each block starts, and last where they end. */
    private final long[] starts;

    private final byte @Nullable [] all;

    /** {@code bytes} were read from {@code location}, and are the directory alone or with all the blocks. */
    KeyBlocks(KeysRef keys, byte[] bytes, String location) {
        long length = keys.slice().length() - KeySetFormat.hashesLength(keys.count());
        this.count = keys.count();
        this.location = location;
        this.starts = new long[KeySetFormat.blocks(count) + 1];
        this.all = bytes.length == length ? bytes : null;
        starts[0] = KeySetFormat.directoryLength(count);
        ByteBuffer ends = KeySetFormat.DIRECTORY.open(Arrays.copyOf(bytes, (int) starts[0]), location);
        for (int i = 1; i < starts.length; i++) {
            starts[i] = starts[0] + ends.getLong();
            if (starts[i] <= starts[i - 1] || starts[i] > length) {
                throw new DamagedObjectException(location, "its blocks of keys are out of order");
            }
            if (all != null) {
                // Damage must not be cached, or it would outlast a repair.
                KeySetFormat.checkBlock(sealed(i - 1, all, 0), location);
            }
        }
    }

    static int blockOf(int position) {
        return position / KeySetFormat.KEYS_PER_BLOCK;
    }

    boolean whole() {
        return all != null;
    }

    long start(int block) {
        return starts[block];
    }

    long memoryBytes() {
        return (long) starts.length * Long.BYTES + (all == null ? 0 : all.length);
    }

    /** Needs all the blocks. */
    byte[] all() {
        return Objects.requireNonNull(all);
    }

    /** The keys at positions that never descend. Needs all the blocks. */
    List<byte[]> keys(int[] positions) {
        return keys(positions, all(), 0);
    }

    /** The same from bytes that were read at offset {@code from}, and hold those positions' blocks. */
    List<byte[]> keys(int[] positions, byte[] bytes, long from) {
        List<byte[]> found = new ArrayList<>(positions.length);
        while (found.size() < positions.length) {
            int block = blockOf(positions[found.size()]);
            KeyBatch keys = open(block, bytes, from);
            while (found.size() < positions.length && blockOf(positions[found.size()]) == block) {
                int i = positions[found.size()] % KeySetFormat.KEYS_PER_BLOCK;
                found.add(Arrays.copyOfRange(keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]));
            }
        }
        return found;
    }

    /** {@code bytes} are those of the blocks from {@code first} up to {@code end}. */
    void check(int first, int end, byte[] bytes) {
        for (int block = first; block < end; block++) {
            KeySetFormat.checkBlock(sealed(block, bytes, starts[first]), location);
        }
    }

    KeyBatch open(int block, byte[] bytes, long from) {
        int keys = Math.min(KeySetFormat.KEYS_PER_BLOCK, count - block * KeySetFormat.KEYS_PER_BLOCK);
        return KeySetFormat.openBlock(sealed(block, bytes, from), keys, location);
    }

    private byte[] sealed(int block, byte[] bytes, long from) {
        return Arrays.copyOfRange(bytes, (int) (starts[block] - from), (int) (starts[block + 1] - from));
    }
}
