package io.tidemark.timeline.log;

import io.tidemark.core.Envelope;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Supplier;
import javax.crypto.spec.SecretKeySpec;

/**
 * Puts and gets whole objects under one of the {@link CheckpointKeys}. Equal bytes stay equal, so two writers agree. It gives an
 * object that is not encrypted as it is, and does not ask for the key then.
 *
 * <pre>object = envelope("TMEN", 1, counter:16 AES-CTR(key, counter, plain)), where the counter begins SHA-256(plain)</pre>
 */
final class EncryptedStore extends ForwardingStore {
    private static final Envelope ENCRYPTED = new Envelope("TMEN", 1);

    private final Supplier<String> hexKey;

    EncryptedStore(ObjectStore inner, Supplier<String> hexKey) {
        super(inner);
        this.hexKey = hexKey;
    }

    /** A key that only those can make who have these bytes. */
    static String keyFrom(byte[] secret) {
        return HexFormat.of().formatHex(digest(secret));
    }

    @Override
    public byte[] get(String location) {
        byte[] stored = inner.get(location);
        if (!ENCRYPTED.begins(stored)) {
            return stored;
        }
        ByteBuffer body = ENCRYPTED.open(stored, location);
        byte[] counter = new byte[Aes.COUNTER_BYTES];
        body.get(counter, 0, Math.min(counter.length, body.remaining()));
        return Aes.toggle(key(), counter, body);
    }

    @Override
    public void put(String location, byte[] bytes) {
        inner.put(location, encrypt(bytes));
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return inner.putIfAbsent(location, encrypt(bytes));
    }

    private byte[] encrypt(byte[] plain) {
        byte[] counter = Arrays.copyOf(digest(plain), Aes.COUNTER_BYTES);
        byte[] hidden = Aes.toggle(key(), counter, ByteBuffer.wrap(plain));
        return ENCRYPTED.seal(
                counter.length + hidden.length, body -> body.put(counter).put(hidden));
    }

    private SecretKeySpec key() {
        return new SecretKeySpec(HexFormat.of().parseHex(hexKey.get()), "AES");
    }

    private static byte[] digest(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java runtime has SHA-256", e);
        }
    }
}
