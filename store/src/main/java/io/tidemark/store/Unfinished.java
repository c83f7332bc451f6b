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
        @Nullable String obstacle) {}
