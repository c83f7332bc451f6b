package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The end of a shard, which says where its blocks are. All numbers are little-endian.
 *
 * <pre>
 * shard     = block* directory
 * directory = Envelope("TMRN", 1 or 2) of:
 *             layout:u8 piece:u8 blocks:u32 entries:u32[blocks] blockEnds:u32[blocks] crc32c:u32[blocks]
 *             ordinals:u32[blocks + 1] keyEnds:u32[blocks + 1] keys directoryLength:u32
 * </pre>
 *
 * The ordinals and keys are cuts: each block's floor, then the shard's last entry. Layout is 0 for sorted, 1 for hash.
 * Version 2 has its ordinals as u64, and is written only where one needs that.
 */
final class Directory {
    static final Envelope NARROW = new Envelope("TMRN", 1);
    static final Envelope WIDE = new Envelope("TMRN", 2);

    private static final int NARROW_FROM_KEY_BYTES = 64 << 10;

    private final Layout layout;
    private final boolean piece;
    private final int length;
    private final int checksum;
    private final int[] entries;
    private final int[] blockEnds;
    private final int[] checksums;
    private final long[] ordinals;
    private final int[] keyEnds;
    private final byte[] keys;
    private final int skippedKeyBytes;

    /** @param shardLength the bytes of the blocks and the directory together */
    static Directory parse(byte[] sealed, long shardLength, String location) {
        Envelope version = Envelope.versionOf(sealed, NARROW, WIDE);
        ByteBuffer body = version.open(sealed, location);
        try {
            Directory directory = new Directory(body, sealed, version.equals(WIDE));
            directory.check(shardLength);
            return directory;
        } catch (RuntimeException e) {
            throw new DamagedObjectException(location, "its directory is malformed", e);
        }
    }

    private Directory(ByteBuffer body, byte[] sealed, boolean wide) {
        length = sealed.length;
        checksum = Envelope.checksum(sealed, 0, length - Integer.BYTES);
        layout = Objects.checkIndex(body.get(), 2) == 0 ? Layout.SORTED : Layout.HASH;
        piece = body.get() != 0;
        int blocks = Objects.checkIndex(body.getInt(), length);
        entries = ints(body, blocks);
        blockEnds = ints(body, blocks);
        checksums = ints(body, blocks);
        ordinals = new long[blocks + 1];
        Arrays.setAll(ordinals, cut -> wide ? body.getLong() : body.getInt());
        keyEnds = ints(body, blocks + 1);
        keys = new byte[Objects.checkIndex(keyEnds[blocks], length)];
        body.get(keys);
        skippedKeyBytes = 0;
    }

    private Directory(Directory whole, int keysFrom, int keysTo) {
        layout = whole.layout;
        piece = whole.piece;
        length = whole.length;
        checksum = whole.checksum;
        entries = whole.entries;
        blockEnds = whole.blockEnds;
        checksums = whole.checksums;
        ordinals = whole.ordinals;
        keyEnds = whole.keyEnds;
        keys = Arrays.copyOfRange(whole.keys, keysFrom, keysTo);
        skippedKeyBytes = keysFrom;
    }

    private static int[] ints(ByteBuffer body, int count) {
        int[] values = new int[count];
        body.asIntBuffer().get(values);
        body.position(body.position() + count * Integer.BYTES);
        return values;
    }

    private void check(long shardLength) {
        for (int block = 0; block < blocks(); block++) {
            Objects.checkIndex(entries[block] - 1, Block.MAX_ENTRIES);
            Objects.checkIndex(start(block), blockEnds[block]);
            Objects.checkFromToIndex(keyEnds[block], keyEnds[block + 1], keys.length);
        }
        if (start(blocks()) + (long) length != shardLength) {
            throw new IllegalArgumentException("its blocks end at " + start(blocks()));
        }
    }

    Layout layout() {
        return layout;
    }

    int length() {
        return length;
    }

    int checksum() {
        return checksum;
    }

    int blocks() {
        return entries.length;
    }

    int entries(int block) {
        return entries[block];
    }

    /** The offset in the shard; for the block after the last, that of the directory. */
    int start(int block) {
        return block == 0 ? 0 : blockEnds[block - 1];
    }

    int blockChecksum(int block) {
        return checksums[block];
    }

    /** At or below the block's entries, and above all before them. */
    Cut floor(int block) {
        return new Cut(
                Arrays.copyOfRange(keys, keyStart(block) - skippedKeyBytes, keyEnds[block] - skippedKeyBytes),
                ordinals[block]);
    }

    /** The first block that can hold an entry at or above the cut. */
    int firstBlockFrom(Cut cut) {
        return Math.max(0, Search.first(0, blocks(), block -> floor(block).compareTo(cut) > 0) - 1);
    }

    /** The first block that holds no entry below the cut. */
    int endBlockBefore(@Nullable Cut cut) {
        return cut == null
                ? blocks()
                : Search.first(0, blocks(), block -> floor(block).compareTo(cut) >= 0);
    }

    /** The same, less the memory of all floors but those from one block up to another. */
    Directory narrowed(int from, int to) {
        return keys.length < NARROW_FROM_KEY_BYTES ? this : new Directory(this, keyStart(from), keyStart(to));
    }

    /** The sealed directory of a shard that has only the blocks from one up to another. */
    byte[] excerpt(int from, int to) {
        DirectoryBuilder excerpt = new DirectoryBuilder(layout, piece);
        Cut ceiling = floor(to);
        for (int block = from; block < to; block++) {
            excerpt.add(blockEnds[block] - start(block), checksums[block], entries[block], floor(block), ceiling);
        }
        return excerpt.seal();
    }

    private int keyStart(int cut) {
        return cut == 0 ? 0 : keyEnds[cut - 1];
    }

    int floorLength(int block) {
        return keyEnds[block] - keyStart(block);
    }

    boolean piece() {
        return piece;
    }
}
