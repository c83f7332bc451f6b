package io.tidemark.format.tail;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.part.KeysRef;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the hashes of a key set, and the real keys at chosen positions. */
public final class KeySetReader {
    /** Blocks this close are read in one request. */
    private static final long MAX_GAP_BYTES = 256 << 10;

    private static final long MAX_READ_BYTES = 4 << 20;

    private static final long MAX_BYTES_TO_KEEP = 512 << 10;

    private record BlocksKey(Slice slice) {}

    private record DirectoryKey(Slice slice) {}

    private record BlockKey(Slice slice, int block) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;

    public KeySetReader(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.scheduler = scheduler;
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
        long[] starts = blockStarts(keys);
        int[] blocks =
                Arrays.stream(positions).map(KeySetReader::blockOf).distinct().toArray();
        List<byte[]> found = new ArrayList<>(positions.length);
        if (blocks.length == 1) {
            copyKeys(cachedBlock(keys, starts, blocks[0]), blocks[0], positions, found);
            return found;
        }
        if (keys.slice().length() <= MAX_BYTES_TO_KEEP) {
            // Each task of a settling round comes back to nearly every commit.
            byte[] all = cache.get(
                    new BlocksKey(keys.slice()),
                    () -> read(keys, starts[0], starts[starts.length - 1] - starts[0]),
                    bytes -> bytes.length);
            Arrays.stream(blocks)
                    .forEach(block -> copyKeys(open(keys, starts, block, all, starts[0]), block, positions, found));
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

    private KeyBatch cachedBlock(KeysRef keys, long[] starts, int block) {
        return cache.get(
                new BlockKey(keys.slice(), block),
                () -> open(
                        keys,
                        block,
                        store.readPart(keys.slice(), starts[block], starts[block + 1] - starts[block], scheduler)),
                batch -> batch.bytes().length + (long) batch.count() * Integer.BYTES);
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

    /** Where each block starts within the key set, and last where it ends. */
    private long[] blockStarts(KeysRef keys) {
        return cache.get(
                new DirectoryKey(keys.slice()),
                () -> readBlockStarts(keys),
                starts -> (long) starts.length * Long.BYTES);
    }

    private long[] readBlockStarts(KeysRef keys) {
        long offset = KeySetFormat.hashesLength(keys.count());
        long length = KeySetFormat.directoryLength(keys.count());
        ByteBuffer ends = KeySetFormat.DIRECTORY.open(
                read(keys, offset, length), keys.slice().location());
        long[] starts = new long[KeySetFormat.blocks(keys.count()) + 1];
        starts[0] = offset + length;
        for (int i = 1; i < starts.length; i++) {
            starts[i] = starts[0] + ends.getLong();
            if (starts[i] <= starts[i - 1] || starts[i] > keys.slice().length()) {
                throw new DamagedObjectException(keys.slice().location(), "its blocks of keys are out of order");
            }
        }
        return starts;
    }

    private byte[] read(KeysRef keys, long offset, long length) {
        if (length > keys.slice().length() - offset) {
            throw new DamagedObjectException(keys.slice().location(), "it is too short for " + keys.count() + " keys");
        }
        return store.read(keys.slice().slice(offset, length));
    }
}
