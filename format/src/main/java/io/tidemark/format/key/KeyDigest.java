package io.tidemark.format.key;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The first 128 bits of an encoded key's SHA-256. It stands for the key, which it does not give away. */
public record KeyDigest(long high, long low) {
    /** No key's digest. */
    public static final KeyDigest NONE = new KeyDigest(0, 0);

    public static final int BYTES = 2 * Long.BYTES;

    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(KeyDigest::sha256);

    public static KeyDigest of(byte[] bytes, int start, int end) {
        MessageDigest sha = SHA_256.get();
        sha.update(bytes, start, end - start);
        ByteBuffer digest = ByteBuffer.wrap(sha.digest());
        return new KeyDigest(digest.getLong(), digest.getLong());
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM has SHA-256", e);
        }
    }
}
