package io.tidemark.store.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.tidemark.core.JobCosts;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.PrivateFiles;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocks of a distant store on the local disk. It never makes a reader wait for the store: a miss is reported as one,
 * and a block that is missed again and again is fetched in the background. It starts empty, and a file that is lost or changed is only a miss.
 */
public final class DiskCache implements AutoCloseable {
    /** Cached rows may be personal data that has since been erased. */
    public static final Duration LONGEST_STAY = Duration.ofDays(1);

    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
    private static final int PARALLEL_FILLS = 8;
    private static final int PARALLEL_LOOKS = 32;
    /** A block costs as much as several reads of a page, and one lookup may miss it twice. */
    private static final int MISSES_FOR_A_FILL = 4;

    private static final int REQUESTS_FOR_A_COPY = 8;

    /** After a write, no fill begins for this many times as long, so a slow disk or a busy server gets few. */
    private static final int REST_PER_WRITE = 4;

    private static final int FILE_OVERHEAD_BYTES = 4096;

    private final Path folder;
    private final long budgetBytes;
    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Cache<BlockId, BlockFile> blocks;
    private final HotBlocks misses;
    private final HotBlocks demand;
    private final Set<BlockId> filling = new HashSet<>();
    private final AtomicLong nextFile = new AtomicLong();
    private final AtomicBoolean warned = new AtomicBoolean();
    private long restUntilNanos;

    /** The folder is the cache's alone. Whatever is in it is deleted. */
    public DiskCache(Path folder, long budgetBytes, ObjectStore store, Scheduler scheduler) {
        this.folder = folder;
        this.budgetBytes = budgetBytes;
        this.store = store;
        this.scheduler = scheduler;
        this.demand = new HotBlocks(budgetBytes / 2 / BlockId.BYTES, REQUESTS_FOR_A_COPY);
        this.misses = new HotBlocks(budgetBytes / BlockId.BYTES, MISSES_FOR_A_FILL);
        this.restUntilNanos = scheduler.nanoTime();
        this.blocks = Caffeine.newBuilder()
                .executor(Runnable::run)
                .scheduler(com.github.benmanes.caffeine.cache.Scheduler.systemScheduler())
                .expireAfterWrite(LONGEST_STAY)
                .maximumWeight(budgetBytes)
                .weigher((BlockId id, BlockFile file) -> file.length() + FILE_OVERHEAD_BYTES)
                .removalListener((@Nullable BlockId id, @Nullable BlockFile file, RemovalCause cause) ->
                        delete(Objects.requireNonNull(file).path()))
                .build();
        empty();
    }

    /** The bytes of each part, or null for one that is not cached. */
    public List<byte @Nullable []> read(Excerpt excerpt) {
        return read(excerpt, block -> {
            if (misses.warrantsCopy(block)) {
                startFill(block, () -> store.read(block.slice(), block.etag()));
            }
        });
    }

    /**
     * As {@link #read}, for an object that another server keeps. Only blocks that are wanted again and again are copied
     * from there. {@code keeper} gives the one part of an excerpt, or null.
     */
    public List<byte @Nullable []> readCopies(Excerpt excerpt, Function<Excerpt, byte @Nullable []> keeper) {
        return read(excerpt, block -> {
            if (demand.warrantsCopy(block)) {
                startFill(block, () -> keeper.apply(excerpt.withParts(List.of(block.slice()))));
            }
        });
    }

    private List<byte @Nullable []> read(Excerpt excerpt, Consumer<BlockId> onMiss) {
        List<byte @Nullable []> found = new ArrayList<>();
        Set<BlockId> missed = new LinkedHashSet<>();
        for (Slice part : excerpt.parts()) {
            byte[] bytes = new byte[Math.toIntExact(part.length())];
            boolean whole = true;
            for (BlockId block : BlockId.under(excerpt, part)) {
                if (!copy(block, part, bytes)) {
                    missed.add(block);
                    whole = false;
                }
            }
            found.add(whole ? bytes : null);
        }
        missed.forEach(onMiss);
        return found;
    }

    /** As {@link ObjectStore#eraseCached}. It also erases the objects about which the store cannot tell. */
    public void erase(@Nullable String alsoFrom) {
        Map<String, List<BlockId>> byObject = blocks.asMap().keySet().stream()
                .collect(Collectors.groupingBy(block -> block.extent().location()));
        scheduler.map(List.copyOf(byObject.entrySet()), PARALLEL_LOOKS, object -> {
            if ((alsoFrom != null && object.getKey().startsWith(alsoFrom)) || !isStored(object.getKey())) {
                blocks.invalidateAll(object.getValue());
            }
            return true;
        });
    }

    private boolean isStored(String location) {
        try {
            return store.stat(location).isPresent();
        } catch (TidemarkException e) {
            return false;
        }
    }

    public long usedBytes() {
        // The cache adds up the changes of several threads only later.
        blocks.cleanUp();
        return blocks.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    @Override
    public void close() {
        blocks.invalidateAll();
    }

    private boolean copy(BlockId block, Slice part, byte[] target) {
        BlockFile file = blocks.getIfPresent(block);
        if (file == null) {
            return false;
        }
        long partStart = part.offset() - block.slice().offset();
        int from = (int) Math.max(0, partStart);
        try {
            file.read(from, (int) Math.min(file.length(), partStart + part.length()), target, (int) (from - partStart));
            return true;
        } catch (IOException lost) {
            blocks.asMap().remove(block, file);
            return false;
        }
    }

    private void startFill(BlockId block, Supplier<byte @Nullable []> source) {
        if (claim(block)) {
            scheduler.start(() -> {
                try {
                    JobCosts.of("FillDiskCache", () -> {
                        fill(block, source);
                        return block;
                    });
                } finally {
                    release(block);
                }
            });
        }
    }

    private synchronized boolean claim(BlockId block) {
        return filling.size() < PARALLEL_FILLS && restUntilNanos - scheduler.nanoTime() <= 0 && filling.add(block);
    }

    private synchronized void restAfterWrite(long startNanos) {
        long now = scheduler.nanoTime();
        restUntilNanos = now + Math.max(0, restUntilNanos - now) + REST_PER_WRITE * (now - startNanos);
    }

    private synchronized void release(BlockId block) {
        filling.remove(block);
    }

    private void fill(BlockId block, Supplier<byte @Nullable []> source) {
        Path path = folder.resolve(Long.toString(nextFile.getAndIncrement()));
        try {
            byte[] bytes = source.get();
            if (bytes == null) {
                return;
            }
            long startNanos = scheduler.nanoTime();
            // Anyone may empty the node's folder at any time.
            PrivateFiles.createFolders(folder);
            blocks.put(block, BlockFile.write(path, bytes));
            restAfterWrite(startNanos);
            misses.forget(block);
            demand.forget(block);
        } catch (TidemarkException e) {
            LOG.debug("Cannot cache {}; the reader that missed it reports its own errors", block, e);
        } catch (IOException e) {
            delete(path);
            warnOnce(e);
        }
    }

    private void empty() {
        if (Files.isDirectory(folder)) {
            try (Stream<Path> files = Files.list(folder)) {
                files.forEach(this::delete);
            } catch (IOException e) {
                warnOnce(e);
            }
        }
    }

    private void delete(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            warnOnce(e);
        }
    }

    private void warnOnce(IOException problem) {
        if (warned.compareAndSet(false, true)) {
            LOG.warn("Cannot use the disk cache in {}, so lookups may be slower: {}", folder, problem.toString());
        }
    }
}
