package io.tidemark.format.tail;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.part.KeysRef;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the hashes of a key set, and the real keys at chosen positions. */
public final class KeySetReader {
    /** Blocks this close are read in one request. */
    private static final long MAX_GAP_BYTES = 256 << 10;

    private static final long MAX_READ_BYTES = 4 << 20;

    private static final long MAX_BYTES_TO_KEEP = 512 << 10;

    private record BlocksKey(Slice slice) {}

    /**
     * @param starts where each block starts within the key set, and last where it ends
     * @param all for a small key set, everything after its hashes: lookups and settling both come back to it
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Blocks(long[] starts, byte @Nullable [] all) {
        long memoryBytes() {
            return (long) starts.length * Long.BYTES + (all == null ? 0 : all.length);
        }
    }

    private final ObjectStore store;
    private final ReadCache cache;

    public KeySetReader(ObjectStore store, ReadCache cache) {
        this.store = store;
        this.cache = cache;
    }

    /** The hash of each key, in row order. */
    public long[] hashes(KeysRef keys) {
        ByteBuffer packed = KeySetFormat.HASHES.open(
                read(keys, 0, KeySetFormat.hashesLength(keys.count())),
                keys.slice().location());
        long[] hashes = new long[keys.count()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = Integer.toUnsignedLong(packed.getInt()) | (packed.getShort() & 0xFFFFL) << Integer.SIZE;
        }
        return hashes;
    }

    /** The keys at positions that never descend. */
    public List<byte[]> keys(KeysRef keys, int[] positions) {
        Blocks stored = cache.get(new BlocksKey(keys.slice()), () -> load(keys), Blocks::memoryBytes);
        long[] starts = stored.starts();
        int[] blocks =
                Arrays.stream(positions).map(KeySetReader::blockOf).distinct().toArray();
        List<byte[]> found = new ArrayList<>(positions.length);
        if (stored.all() != null) {
            for (int block : blocks) {
                copyKeys(
                        open(keys, starts, block, stored.all(), KeySetFormat.hashesLength(keys.count())),
                        block,
                        positions,
                        found);
            }
            return found;
        }
        for (int first = 0, end; first < blocks.length; first = end) {
            long from = starts[blocks[first]];
            end = first + 1;
            while (end < blocks.length
                    && starts[blocks[end]] - starts[blocks[end - 1] + 1] <= MAX_GAP_BYTES
                    && starts[blocks[end] + 1] - from <= MAX_READ_BYTES) {
                end++;
            }
            byte[] bytes = read(keys, from, starts[blocks[end - 1] + 1] - from);
            for (int i = first; i < end; i++) {
                copyKeys(open(keys, starts, blocks[i], bytes, from), blocks[i], positions, found);
            }
        }
        return found;
    }

    private static int blockOf(int position) {
        return position / KeySetFormat.KEYS_PER_BLOCK;
    }

    private static void copyKeys(KeyBatch keys, int block, int[] positions, List<byte[]> found) {
        while (found.size() < positions.length && blockOf(positions[found.size()]) == block) {
            int i = positions[found.size()] % KeySetFormat.KEYS_PER_BLOCK;
            found.add(Arrays.copyOfRange(keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]));
        }
    }

    /** Opens a block within bytes that were read from offset {@code from}. */
    private static KeyBatch open(KeysRef keys, long[] starts, int block, byte[] bytes, long from) {
        return open(
                keys, block, Arrays.copyOfRange(bytes, (int) (starts[block] - from), (int) (starts[block + 1] - from)));
    }

    private static KeyBatch open(KeysRef keys, int block, byte[] sealed) {
        int count = Math.min(KeySetFormat.KEYS_PER_BLOCK, keys.count() - block * KeySetFormat.KEYS_PER_BLOCK);
        return KeySetFormat.openBlock(sealed, count, keys.slice().location());
    }

    private Blocks load(KeysRef keys) {
        long offset = KeySetFormat.hashesLength(keys.count());
        int length = (int) KeySetFormat.directoryLength(keys.count());
        boolean small = keys.slice().length() <= MAX_BYTES_TO_KEEP;
        byte[] bytes = read(keys, offset, small ? Math.max(length, keys.slice().length() - offset) : length);
        ByteBuffer ends = KeySetFormat.DIRECTORY.open(
                Arrays.copyOf(bytes, length), keys.slice().location());
        long[] starts = new long[KeySetFormat.blocks(keys.count()) + 1];
        starts[0] = offset + length;
        for (int i = 1; i < starts.length; i++) {
            starts[i] = starts[0] + ends.getLong();
            if (starts[i] <= starts[i - 1] || starts[i] > keys.slice().length()) {
                throw new DamagedObjectException(keys.slice().location(), "its blocks of keys are out of order");
            }
            if (small) {
                // Damage must not be cached, or it would outlast a repair.
                KeySetFormat.checkBlock(
                        Arrays.copyOfRange(bytes, (int) (starts[i - 1] - offset), (int) (starts[i] - offset)),
                        keys.slice().location());
            }
        }
        return new Blocks(starts, small ? bytes : null);
    }

    private byte[] read(KeysRef keys, long offset, long length) {
        if (length > keys.slice().length() - offset) {
            throw new DamagedObjectException(keys.slice().location(), "it is too short for " + keys.count() + " keys");
        }
        return store.read(keys.slice().slice(offset, length));
    }
}
