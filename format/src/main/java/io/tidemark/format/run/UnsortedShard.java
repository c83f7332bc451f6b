package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of a small part, in row order. Whoever reads them sorts them, which spares the writer that time on every
 * commit. They are the {@link HashList} of the part's key set, or these keys:
 *
 * <pre>keys = envelope "TMUK" (count:u32le length:u8 * count, bytes * count)</pre>
 */
public final class UnsortedShard {
    /** A reader sorts this many in a few milliseconds. */
    public static final int MOST_ROWS = 1 << 15;

    /** Such a shard has no directory, by which its record tells it from a sorted one. */
    static final int DIRECTORY_LENGTH = 0;

    static final int LONGEST_KEY = Byte.MAX_VALUE;

    private static final Envelope KEYS = new Envelope("TMUK", 1);

    private UnsortedShard() {}

    /** Checks the bytes of {@code slice}, which must hold the keys of that many rows, and describes them. */
    public static Shard ofKeys(byte[] bytes, Slice slice, Layout layout, int rows) {
        KeyBatch keys = open(bytes, slice.location());
        if (keys.count() != rows || rows == 0) {
            throw new DamagedObjectException(slice.location(), "it has " + keys.count() + " entries, not " + rows);
        }
        if (layout == Layout.HASH) {
            return hashed(bytes, slice, rows);
        }
        int least = 0;
        int greatest = 0;
        for (int row = 1; row < rows; row++) {
            // A commit waits for this, and most keys are ruled out by their first byte.
            int first = firstByte(keys, row);
            if (first <= firstByte(keys, least) && compare(keys, row, least) < 0) {
                least = row;
            } else if (first >= firstByte(keys, greatest) && compare(keys, row, greatest) >= 0) {
                greatest = row;
            }
        }
        int checksum = checksum(bytes);
        // Like parts would all give the same sample, if each took it from the same row.
        Cut sample = cut(keys, Math.floorMod(checksum, rows));
        return new Shard(
                slice, DIRECTORY_LENGTH, checksum, rows, cut(keys, least), cut(keys, greatest), List.of(sample));
    }

    /** The same for the hashes with which a key set begins, as a shard of the hash layout. */
    public static Shard ofKeySet(byte[] keySet, Slice slice, int rows) {
        long length = HashList.length(rows);
        if (keySet.length < length) {
            throw new DamagedObjectException(slice.location(), "it is too short for " + rows + " hashes");
        }
        byte[] hashes = Arrays.copyOf(keySet, (int) length);
        HashList.ENVELOPE.open(hashes, slice.location());
        return hashed(hashes, slice.slice(0, length), rows);
    }

    /** @param lengths one for each key */
    static byte[] seal(byte[] lengths, int count, byte[] keyBytes, int keyByteCount) {
        return KEYS.seal(
                Integer.BYTES + count + keyByteCount,
                body -> body.putInt(count).put(lengths, 0, count).put(keyBytes, 0, keyByteCount));
    }

    static KeyBatch open(byte[] sealed, String location) {
        ByteBuffer body = KEYS.open(sealed, location);
        int count = body.remaining() < Integer.BYTES ? -1 : body.getInt();
        if (count < 0 || count > Math.min(MOST_ROWS, body.remaining())) {
            throw malformed(location);
        }
        int lengthsAt = Envelope.HEADER_BYTES + Integer.BYTES;
        int[] offsets = new int[count + 1];
        offsets[0] = lengthsAt + count;
        for (int i = 0; i < count; i++) {
            if (sealed[lengthsAt + i] < 0) {
                throw malformed(location);
            }
            offsets[i + 1] = offsets[i] + sealed[lengthsAt + i];
        }
        if (offsets[count] != sealed.length - Integer.BYTES) {
            throw malformed(location);
        }
        return new KeyBatch(sealed, offsets, count);
    }

    /** The bytes of a sorted shard with the same entries. */
    static byte[] sort(byte[] bytes, String location, Layout layout, RunLimits limits) {
        RunBuilder run = new RunBuilder(layout, limits);
        if (layout == Layout.HASH && HashList.ENVELOPE.begins(bytes)) {
            run.addHashes(HashList.open(bytes, location));
        } else {
            run.add(open(bytes, location));
        }
        return run.finish().bytes();
    }

    /** It leaves out the envelope's own checksum, with which any bytes would give the same. */
    static int checksum(byte[] sealed) {
        return Envelope.checksum(sealed, 0, Math.max(0, sealed.length - Integer.BYTES));
    }

    private static Shard hashed(byte[] bytes, Slice slice, int rows) {
        Cut last = HashCuts.cut((1L << KeyHash.BITS) - 1, rows - 1);
        int checksum = checksum(bytes);
        // Hashes spread evenly, so any random point will do for a sample.
        Cut sample = HashCuts.cut(Integer.toUnsignedLong(checksum) << (KeyHash.BITS - Integer.SIZE), 0);
        return new Shard(slice, DIRECTORY_LENGTH, checksum, rows, HashCuts.cut(0, 0), last, List.of(sample));
    }

    /** The empty key comes before all others. */
    private static int firstByte(KeyBatch keys, int row) {
        int start = keys.offsets()[row];
        return start == keys.offsets()[row + 1] ? -1 : Byte.toUnsignedInt(keys.bytes()[start]);
    }

    private static int compare(KeyBatch keys, int row, int other) {
        int[] offsets = keys.offsets();
        return Arrays.compareUnsigned(
                keys.bytes(), offsets[row], offsets[row + 1], keys.bytes(), offsets[other], offsets[other + 1]);
    }

    private static Cut cut(KeyBatch keys, int row) {
        return new Cut(Arrays.copyOfRange(keys.bytes(), keys.offsets()[row], keys.offsets()[row + 1]), row);
    }

    private static DamagedObjectException malformed(String location) {
        return new DamagedObjectException(location, "its keys do not fit its length");
    }
}
