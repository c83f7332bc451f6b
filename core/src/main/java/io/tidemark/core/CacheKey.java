package io.tidemark.core;

/**
 * What a cached value is made from. All tables share a node's caches, so the key holds everything that the value depends
 * on: the stored content, and how it is read. Each kind of value has a key type of its own, usually a private record.
 */
public interface CacheKey {
    Origin origin();
}
