package io.tidemark.iceberg.follow;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.SourceName;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The metadata of the sources that are in use, as far as its account allows. It serves only once the catalog has confirmed its version. */
final class KeptMetadata implements AutoCloseable {
    static final Duration KEPT_UNUSED = Duration.ofMinutes(1);

    /** A catalog may come to restrict a table, and leave its ETag as it was. */
    private static final Duration KEPT_AT_MOST = Duration.ofMinutes(5);

    private static final int TEXT_BYTES = 48;
    private static final int ENTRY_BYTES = 48;
    private static final int SNAPSHOT_BYTES = 320;
    private static final int FIELD_BYTES = 400;
    private static final int TABLE_BYTES = 4096;

    /** @param version null if the catalog names none */
    record Loaded(TableMetadata metadata, MetadataLoad.@Nullable Version version) {}

    private record Kept(Loaded loaded, long bytes) {}

    private final long mostBytes;
    private final Heap.Claim claim;
    private final Cache<SourceName, Kept> kept;

    KeptMetadata(Scheduler scheduler) {
        this.mostBytes = scheduler.heap().sizeOf(HeapAccount.SOURCE_METADATA);
        this.claim = scheduler.heap().claim(HeapAccount.SOURCE_METADATA);
        this.kept = Caffeine.newBuilder()
                .expireAfterAccess(KEPT_UNUSED)
                .expireAfterWrite(KEPT_AT_MOST)
                .ticker(scheduler::nanoTime)
                .scheduler(com.github.benmanes.caffeine.cache.Scheduler.systemScheduler())
                .executor(Runnable::run)
                .<SourceName, Kept>removalListener((_, gone, _) -> count(-Objects.requireNonNull(gone).bytes))
                .build();
    }

    @Nullable
    Loaded of(SourceName name) {
        return kept.getIfPresent(name) instanceof Kept found ? found.loaded : null;
    }

    /** It does not count as a use. */
    boolean has(SourceName name) {
        return kept.policy().getIfPresentQuietly(name) != null;
    }

    /** The longest unused make room. The cache's own policy would turn a newcomer away, and its follower would load it again. */
    void keep(SourceName name, Loaded loaded) {
        kept.invalidate(name);
        if (loaded.version == null) {
            return;
        }
        Kept fresh = new Kept(loaded, bytesOf(loaded.metadata));
        count(fresh.bytes);
        while (claim.bytes() > mostBytes) {
            Set<SourceName> oldest =
                    kept.policy().expireAfterAccess().orElseThrow().oldest(1).keySet();
            if (oldest.isEmpty()) {
                break;
            }
            kept.invalidateAll(oldest);
        }
        kept.put(name, fresh);
    }

    void forget(SourceName name) {
        kept.invalidate(name);
    }

    void forgetAllOf(String catalog) {
        kept.asMap().keySet().removeIf(name -> name.catalog().equals(catalog));
    }

    @Override
    public void close() {
        kept.invalidateAll();
    }

    private void count(long moreBytes) {
        synchronized (claim) {
            claim.set(claim.bytes() + moreBytes);
        }
    }

    private static long bytesOf(TableMetadata metadata) {
        return TABLE_BYTES
                + metadata.snapshots().stream().mapToLong(KeptMetadata::bytesOf).sum()
                + (long) ENTRY_BYTES * metadata.snapshotLog().size()
                + metadata.previousFiles().stream()
                        .mapToLong(entry -> ENTRY_BYTES + bytesOf(entry.file()))
                        .sum()
                + metadata.schemas().stream()
                        .flatMap(schema -> schema.idToName().values().stream())
                        .mapToLong(name -> FIELD_BYTES + bytesOf(name))
                        .sum()
                + bytesOf(metadata.properties());
    }

    private static long bytesOf(Snapshot snapshot) {
        return SNAPSHOT_BYTES
                + bytesOf(snapshot.manifestListLocation())
                + bytesOf(Objects.requireNonNullElse(snapshot.summary(), Map.of()));
    }

    /** The parser shares the keys. */
    private static long bytesOf(Map<String, String> texts) {
        return texts.values().stream()
                .mapToLong(value -> ENTRY_BYTES + bytesOf(value))
                .sum();
    }

    private static long bytesOf(@Nullable String text) {
        return text == null ? 0 : TEXT_BYTES + text.length();
    }
}
