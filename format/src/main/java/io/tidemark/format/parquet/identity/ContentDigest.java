package io.tidemark.format.parquet.identity;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;

/** Tells a file's bytes from any others: the first half of their SHA-256, in hex. */
public final class ContentDigest {
    private static final int KEPT_BYTES = 16;
    private static final int READ_BYTES = 8 << 20;

    private ContentDigest() {}

    public static String of(byte[] bytes) {
        MessageDigest digest = start();
        digest.update(bytes);
        return finish(digest);
    }

    /** Reads the whole object, which must keep its ETag meanwhile. */
    public static String of(ObjectStore store, ObjectInfo object, Consumer<byte[]> alsoTo) {
        MessageDigest digest = start();
        for (long offset = 0; offset < object.size(); offset += READ_BYTES) {
            Slice slice = new Slice(object.location(), offset, Math.min(READ_BYTES, object.size() - offset));
            byte[] bytes = store.read(slice, object.etag());
            digest.update(bytes);
            alsoTo.accept(bytes);
        }
        return finish(digest);
    }

    static MessageDigest algorithm(String name) {
        try {
            return MessageDigest.getInstance(name);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM has " + name, e);
        }
    }

    private static MessageDigest start() {
        return algorithm("SHA-256");
    }

    private static String finish(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest(), 0, KEPT_BYTES);
    }
}
