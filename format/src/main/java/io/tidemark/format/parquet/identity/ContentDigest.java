package io.tidemark.format.parquet.identity;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** Tells a file's bytes from any others: the first half of their SHA-256, in hex. */
public final class ContentDigest {
    static final String MISMATCH = "its bytes are not those that were committed";

    private static final int KEPT_BYTES = 16;
    private static final int READ_BYTES = 8 << 20;
    private static final int SMALL_READ_BYTES = 1 << 20;

    private ContentDigest() {}

    public static String of(byte[] bytes) {
        MessageDigest digest = start();
        digest.update(bytes);
        return finish(digest);
    }

    /** Reads the whole object, which must keep its ETag meanwhile. */
    public static String of(ObjectStore store, ObjectInfo object, Consumer<byte[]> alsoTo) {
        return of(store, object.location(), object.size(), object.etag(), alsoTo);
    }

    public static String of(ObjectStore store, String location, long size, String etag, Consumer<byte[]> alsoTo) {
        MessageDigest digest = start();
        // Many small files are read at once.
        int step = size > READ_BYTES ? READ_BYTES : SMALL_READ_BYTES;
        for (long offset = 0; offset < size; offset += step) {
            Slice slice = new Slice(location, offset, Math.min(step, size - offset));
            byte[] bytes = store.read(slice, etag);
            digest.update(bytes);
            alsoTo.accept(bytes);
        }
        return finish(digest);
    }

    /** Whether the object's bytes are proved to be those that S3 gave this ETag. */
    public static boolean givesEtag(ObjectStore store, ObjectInfo object, String etag) {
        List<EtagRecipe> recipes = EtagRecipe.guess(etag, object.size());
        if (!recipes.isEmpty()) {
            of(store, object, bytes -> recipes.forEach(recipe -> recipe.update(bytes)));
        }
        return recipes.stream().anyMatch(EtagRecipe::matches);
    }

    static MessageDigest algorithm(String name) {
        try {
            return MessageDigest.getInstance(name);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM has " + name, e);
        }
    }

    public static MessageDigest start() {
        return algorithm("SHA-256");
    }

    static String finish(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest(), 0, KEPT_BYTES);
    }
}
