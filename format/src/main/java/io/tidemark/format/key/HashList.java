package io.tidemark.format.key;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.nio.ByteBuffer;

/**
 * The stored {@link KeyHash}es of a part's record keys, in row order.
 *
 * <pre>hashes = envelope "TMKH" (hash:u48le * count)</pre>
 */
public final class HashList {
    public static final Envelope ENVELOPE = new Envelope("TMKH", 1);

    private static final int HASH_BYTES = KeyHash.BITS / Byte.SIZE;

    private HashList() {}

    public static long length(int count) {
        return Envelope.OVERHEAD_BYTES + (long) count * HASH_BYTES;
    }

    public static byte[] seal(long[] hashes, int count) {
        return ENVELOPE.seal(count * HASH_BYTES, packed -> {
            for (int i = 0; i < count; i++) {
                packed.putInt((int) hashes[i]).putShort((short) (hashes[i] >>> Integer.SIZE));
            }
        });
    }

    public static long[] open(byte[] sealed, String location) {
        ByteBuffer packed = ENVELOPE.open(sealed, location);
        if (packed.remaining() % HASH_BYTES != 0) {
            throw new DamagedObjectException(location, "its last hash is cut short");
        }
        long[] hashes = new long[packed.remaining() / HASH_BYTES];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = Integer.toUnsignedLong(packed.getInt()) | (packed.getShort() & 0xFFFFL) << Integer.SIZE;
        }
        return hashes;
    }
}
