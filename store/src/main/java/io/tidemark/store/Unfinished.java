package io.tidemark.store;

import org.jspecify.annotations.Nullable;

/**
 * Bytes that a store keeps and no listing shows: a write that is under way, or whose writer was killed.
 *
 * @param target the object that it is to become, if that is known
 * @param sinceMillis when it was begun or last written, by the store's clock
 * @param obstacle why Tidemark cannot discard it, if so
 */
public record Unfinished(
        String uri,
        @Nullable String target,
        long sinceMillis,
        @Nullable String obstacle) {
    /** A hidden key that stands for one write of the object. */
    public static String newMarkOf(String key) {
        String name = Locations.nameOf(key);
        return key.substring(0, key.length() - name.length()) + PendingFile.newNameFor(name);
    }

    /** For a key that {@link Locations#isHidden}. */
    public static Unfinished hidden(String uri, String key, long sinceMillis) {
        String name = Locations.nameOf(key);
        String folder = key.substring(0, key.length() - name.length());
        return new Unfinished(
                uri,
                PendingFile.targetOf(name).map(folder::concat).orElse(null),
                sinceMillis,
                PendingFile.isNamed(name) ? null : "another program left it: delete it yourself");
    }
}
