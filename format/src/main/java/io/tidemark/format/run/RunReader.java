package io.tidemark.format.run;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ObjectPool;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds entries in runs. Entries of dropped files are left out, and consumers are called on the caller's thread. */
public final class RunReader {
    /** Takes the address of a row. */
    public interface HitConsumer {
        void accept(long fileId, int position);

        /** Lets the reader skip those blocks of a frequent key that name only unwanted files. It may change meanwhile. */
        default boolean wants(long fileId) {
            return true;
        }
    }

    /** Takes an entry of a sorted run, whose key is {@code bytes[start, end)} until it returns. */
    public interface KeyConsumer {
        void accept(byte[] bytes, int start, int end, long fileId, int position);

        /** As {@link HitConsumer#wants}, for a block of this key that names no rows of the file but these. */
        default boolean wants(byte[] key, long fileId, int firstPosition, int lastPosition) {
            return true;
        }

        /** Whether it wants the highest blocks first, so that it can turn the lower ones down. */
        default boolean backwards() {
            return false;
        }
    }

    private interface Wanted {
        boolean test(byte[] key, long fileId, int firstPosition, int lastPosition);
    }

    /** Takes an entry, with its key as a {@link KeyHash} in both layouts. */
    public interface EntryConsumer {
        void accept(long keyHash, long fileId, int position);
    }

    private interface Visitor {
        void visit(Block block, int entry, long fileId, int position);
    }

    /** Neighbouring blocks that one request reads. */
    private record Stretch(ShardReader shard, int from, int to) {
        ChunkKey key() {
            return new ChunkKey(shard.slice(), shard.directory().checksum(), from, to);
        }
    }

    private record ChunkKey(Slice origin, int checksum, int from, int to) implements CacheKey {}

    /** A shard is written for one run, so the first stands for it. */
    private record FileStartsKey(ShardAddress origin, int files) implements CacheKey {}

    private static final int PARALLEL_READS = 16;
    private static final int MAX_GAP_BLOCKS = 8;
    private static final int MOST_ENTRIES_COUNTED = 4 * Block.MAX_ENTRIES;
    private static final int MAX_READ_BYTES = 1 << 20;
    // Longer reads are scans, which would push the blocks of point lookups out of the cache.
    private static final int MAX_CACHED_READ_BYTES = 128 << 10;
    private static final int CACHE_STARTS_FROM_FILES = 1024;

    /** Decoding a block for one key costs about a quarter of decoding all of it. */
    private static final int MOST_SPANS_DECODED_APART = 3;

    private static final ObjectPool<Layout, Block> SPARE_BLOCKS = new ObjectPool<>();

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;
    private final RunLimits limits;

    public RunReader(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this(store, scheduler, cache, RunLimits.DEFAULT);
    }

    RunReader(ObjectStore store, Scheduler scheduler, ReadCache cache, RunLimits limits) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
        this.limits = limits;
    }

    /**
     * Gives each entry in any of the ranges once, in entry order, and returns the number of blocks looked at. The hash
     * layout takes only {@link KeyRange#exactly}, and its hits are candidates.
     */
    public int find(Layout layout, Run run, List<KeyRange> ranges, HitConsumer hits) {
        return visit(
                layout,
                run,
                Span.of(layout, ranges),
                false,
                (key, fileId, first, last) -> hits.wants(fileId),
                (block, entry, fileId, position) -> hits.accept(fileId, position));
    }

    /** As {@link #find} in a sorted run, with the entries' keys. */
    public int findKeys(Run run, List<KeyRange> ranges, KeyConsumer entries) {
        return visit(
                Layout.SORTED,
                run,
                Span.of(Layout.SORTED, ranges),
                entries.backwards(),
                entries::wants,
                withKeys(entries));
    }

    /** The same in a run in memory, which stands for this file. Its entries come in no order. */
    public void find(MemoryRun run, long fileId, List<KeyRange> ranges, HitConsumer hits) {
        visit(run, fileId, ranges, (block, entry, id, position) -> hits.accept(id, position));
    }

    public void findKeys(MemoryRun run, long fileId, List<KeyRange> ranges, KeyConsumer entries) {
        visit(run, fileId, ranges, withKeys(entries));
    }

    private static Visitor withKeys(KeyConsumer entries) {
        return (block, entry, fileId, position) -> {
            SortedBlock sorted = (SortedBlock) block;
            int key = sorted.walkTo(entry);
            entries.accept(sorted.keyBytes, sorted.keyOffsets[key], sorted.keyOffsets[key + 1], fileId, position);
        };
    }

    private void visit(MemoryRun run, long fileId, List<KeyRange> ranges, Visitor visitor) {
        List<Span> spans = Span.of(run.layout, ranges);
        List<Stretch> stretches = new ArrayList<>();
        run.shards.forEach(shard -> plan(shard, spans, stretches));
        Walk walk = new Walk(run.layout, run.of(fileId), spans, (key, id, first, last) -> true, visitor);
        stretches.forEach(stretch -> walk.through(stretch, read(stretch), false));
        SPARE_BLOCKS.giveBack(run.layout, walk.block);
    }

    /** The key that a search of a sorted run comes to after about that many blocks, or null if it ends before. */
    public byte @Nullable [] reach(Run run, List<KeyRange> ranges, int blocks) {
        return Reach.keyAfter(blocks, run, Span.of(Layout.SORTED, ranges), this::sortedDirectory);
    }

    /** The same for a search that goes backwards from the ranges' end. */
    public byte @Nullable [] reachBack(Run run, List<KeyRange> ranges, int blocks) {
        return Reach.keyBefore(blocks, run, Span.of(Layout.SORTED, ranges), this::sortedDirectory);
    }

    /** About how many entries lie in a few ranges. It counts them if they are few, and otherwise reads only directories. */
    public long estimate(Layout layout, Run run, List<KeyRange> ranges) {
        long entries = 0;
        for (Span span : Span.of(layout, ranges)) {
            for (Shard shard : run.shards()) {
                if (span.from().compareTo(shard.first()) <= 0 && span.endsAfter(shard.last())) {
                    entries += shard.entries();
                } else if (shard.entries() > MOST_ENTRIES_COUNTED
                        && span.from().compareTo(shard.last()) <= 0
                        && span.endsAfter(shard.first())) {
                    Directory directory = ShardReader.open(store, cache, limits, layout, shard.address())
                            .directory();
                    entries += IntStream.range(
                                    directory.firstBlockFrom(span.from()) + 1, directory.endBlockBefore(span.to()) - 1)
                            .mapToLong(directory::entries)
                            .sum();
                }
            }
        }
        if (entries > MOST_ENTRIES_COUNTED) {
            return entries;
        }
        long[] counted = {0};
        find(layout, run, ranges, (fileId, position) -> counted[0]++);
        return counted[0];
    }

    private Directory sortedDirectory(Shard shard) {
        return ShardReader.open(store, cache, limits, Layout.SORTED, shard.address())
                .directory();
    }

    /** Gives every entry, in bounded memory, and returns the number of blocks looked at. */
    public int scan(Layout layout, Run run, EntryConsumer entries) {
        return scan(layout, run, Cut.START, null, entries);
    }

    /** The same, from one cut up to another or to the end. */
    public int scan(Layout layout, Run run, Cut from, @Nullable Cut to, EntryConsumer entries) {
        return visit(
                layout,
                run,
                List.of(new Span(from, to)),
                false,
                (key, fileId, first, last) -> true,
                (block, entry, fileId, position) -> entries.accept(block.keyHash(entry), fileId, position));
    }

    /** Puts a shard's directory into the cache. */
    public void loadDirectory(Layout layout, Shard shard) {
        ShardReader.open(store, cache, limits, layout, shard.address());
    }

    /** Puts all of a shard into the cache, for lookups that are about to come. */
    public void loadWhole(Layout layout, Shard shard) {
        ShardReader whole =
                ShardReader.open(store, cache, limits, layout, shard.address()).withBlocks(store, scheduler);
        cache.put(shard.address(), whole, whole.memoryBytes());
    }

    private int visit(Layout layout, Run run, List<Span> spans, boolean backwards, Wanted wanted, Visitor visitor) {
        List<Shard> shards = new ArrayList<>();
        for (Shard shard : run.shards()) {
            int span = firstEndingAfter(spans, shard.first());
            if (span < spans.size() && spans.get(span).from().compareTo(shard.last()) <= 0 && shard.entries() > 0) {
                shards.add(shard);
            }
        }
        Walk walk = new Walk(layout, run, spans, wanted, visitor);
        for (List<Shard> someShards : batches(shards, backwards)) {
            List<Stretch> stretches = new ArrayList<>();
            loadMissing(
                            someShards,
                            shard -> cache.ifPresent(shard.address()),
                            shard -> ShardReader.open(store, cache, limits, layout, shard.address()))
                    .forEach(shard -> plan(shard, spans, stretches));
            for (List<Stretch> planned : batches(stretches, backwards)) {
                List<Stretch> some = planned.stream()
                        .map(walk::narrowed)
                        .filter(stretch -> stretch.from() < stretch.to())
                        .toList();
                List<ShardReader.Chunk> chunks = loadMissing(some, this::cached, this::read);
                for (int i = 0; i < some.size(); i++) {
                    int next = backwards ? some.size() - 1 - i : i;
                    walk.through(some.get(next), chunks.get(next), backwards);
                }
            }
        }
        SPARE_BLOCKS.giveBack(layout, walk.block);
        return walk.blocks;
    }

    /** What is at hand is not worth a thread. */
    private <A, B> List<B> loadMissing(List<A> wanted, Function<A, @Nullable B> atHand, Function<A, B> load) {
        List<@Nullable B> found = new ArrayList<>(wanted.size());
        List<A> missing = new ArrayList<>();
        for (A one : wanted) {
            B value = atHand.apply(one);
            found.add(value);
            if (value == null) {
                missing.add(one);
            }
        }
        Iterator<B> loaded = missing.isEmpty()
                ? Collections.emptyIterator()
                : scheduler.<A, B>map(missing, PARALLEL_READS, load).iterator();
        List<B> all = new ArrayList<>(wanted.size());
        found.forEach(value -> all.add(value != null ? value : loaded.next()));
        return all;
    }

    private static <T> List<List<T>> batches(List<T> items, boolean lastFirst) {
        List<List<T>> batches = new ArrayList<>();
        for (int from = 0; from < items.size(); from += PARALLEL_READS) {
            batches.add(items.subList(from, Math.min(items.size(), from + PARALLEL_READS)));
        }
        if (lastFirst) {
            Collections.reverse(batches);
        }
        return batches;
    }

    private static int firstEndingAfter(List<Span> spans, Cut cut) {
        return Search.first(0, spans.size(), span -> spans.get(span).endsAfter(cut));
    }

    private static void plan(ShardReader shard, List<Span> spans, List<Stretch> stretches) {
        Directory directory = shard.directory();
        Cut last = directory.floor(directory.blocks());
        int from = 0;
        int to = 0;
        for (Span span : spans.subList(firstEndingAfter(spans, directory.floor(0)), spans.size())) {
            if (span.from().compareTo(last) > 0) {
                break;
            }
            int first = directory.firstBlockFrom(span.from());
            if (from == to || first > to + MAX_GAP_BLOCKS) {
                split(shard, from, to, stretches);
                from = first;
            }
            to = directory.endBlockBefore(span.to());
        }
        split(shard, from, to, stretches);
    }

    private static void split(ShardReader shard, int from, int to, List<Stretch> stretches) {
        for (int next = from; next < to; ) {
            int end = shard.chunkEnd(next, to, MAX_READ_BYTES);
            stretches.add(new Stretch(shard, next, end));
            next = end;
        }
    }

    private ShardReader.@Nullable Chunk cached(Stretch stretch) {
        return stretch.shard().inMemory() ? read(stretch) : cache.ifPresent(stretch.key());
    }

    private ShardReader.Chunk read(Stretch stretch) {
        ShardReader shard = stretch.shard();
        Directory directory = shard.directory();
        if (shard.inMemory()
                || directory.start(stretch.to()) - directory.start(stretch.from()) > MAX_CACHED_READ_BYTES) {
            return shard.read(store, stretch.from(), stretch.to());
        }
        return cache.get(
                stretch.key(),
                () -> shard.readExcerpt(store, scheduler, stretch.from(), stretch.to()),
                chunk -> chunk.bytes().length);
    }

    /** Turns blocks into row addresses. */
    private final class Walk {
        private final Run run;
        private final List<Span> spans;
        private final Wanted wanted;
        private final Visitor visitor;
        private final Block block;
        private @Nullable FileStarts fileStarts;
        private int blocks;

        Walk(Layout layout, Run run, List<Span> spans, Wanted wanted, Visitor visitor) {
            this.wanted = wanted;
            this.run = run;
            this.spans = spans;
            this.visitor = visitor;
            this.block = SPARE_BLOCKS.take(layout, () -> Block.of(layout));
        }

        /** The stretch less the unwanted blocks at its ends. */
        Stretch narrowed(Stretch stretch) {
            Directory directory = stretch.shard().directory();
            int from = stretch.from();
            int to = stretch.to();
            while (from < to && !mayBeWanted(directory, from)) {
                from++;
            }
            while (from < to && !mayBeWanted(directory, to - 1)) {
                to--;
            }
            return new Stretch(stretch.shard(), from, to);
        }

        private boolean mayBeWanted(Directory directory, int index) {
            Cut floor = directory.floor(index);
            Cut ceiling = directory.floor(index + 1);
            if (!Arrays.equals(floor.key(), ceiling.key())) {
                return true;
            }
            FileStarts starts = fileStarts();
            for (int file = starts.fileOf(Math.max(0, Math.min(floor.ordinal(), starts.rows())));
                    file < starts.files() && starts.start(file) <= ceiling.ordinal();
                    file++) {
                long start = starts.start(file);
                int first = (int) Math.min(Math.max(floor.ordinal(), start) - start, Integer.MAX_VALUE);
                int last = (int) Math.min(ceiling.ordinal() - start, Integer.MAX_VALUE);
                if (run.fileIds()[file] != Run.DROPPED && wanted.test(floor.key(), run.fileIds()[file], first, last)) {
                    return true;
                }
            }
            return false;
        }

        void through(Stretch stretch, ShardReader.Chunk chunk, boolean backwards) {
            ShardReader shard = stretch.shard();
            for (int done = 0; done < stretch.to() - stretch.from(); done++) {
                int index = backwards ? stretch.to() - 1 - done : stretch.from() + done;
                scheduler.giveWay();
                Cut ceiling = shard.directory().floor(index + 1);
                int first = firstEndingAfter(spans, shard.directory().floor(index));
                int end = Search.first(
                        first, spans.size(), span -> spans.get(span).from().compareTo(ceiling) > 0);
                if (first < end && mayBeWanted(shard.directory(), index)) {
                    blocks++;
                    int step = end - first <= MOST_SPANS_DECODED_APART && shard.decodesInPart(chunk, index)
                            ? 1
                            : end - first;
                    for (int next = first; next < end; next += step) {
                        shard.decode(
                                chunk,
                                index,
                                block,
                                spans.get(next).from(),
                                spans.get(next + step - 1).to());
                        spans.subList(next, next + step).forEach(span -> report(span, shard));
                    }
                }
            }
        }

        private void report(Span span, ShardReader shard) {
            int end = span.to() == null ? block.size : block.rank(span.to());
            for (int entry = block.rank(span.from()); entry < end; entry++) {
                FileStarts starts = fileStarts();
                long ordinal = block.ordinals[entry];
                if (ordinal < 0 || ordinal >= starts.rows()) {
                    throw shard.noSuchRow(ordinal);
                }
                int file = starts.fileOf(ordinal);
                if (run.fileIds()[file] != Run.DROPPED) {
                    visitor.visit(block, entry, run.fileIds()[file], (int) (ordinal - starts.start(file)));
                }
            }
        }

        private FileStarts fileStarts() {
            if (fileStarts == null) {
                int files = run.fileRows().length;
                fileStarts = files < CACHE_STARTS_FROM_FILES
                        ? sumRows()
                        : cache.get(
                                new FileStartsKey(run.shards().get(0).address(), files),
                                this::sumRows,
                                FileStarts::memoryBytes);
            }
            return fileStarts;
        }

        private FileStarts sumRows() {
            return new FileStarts(run.fileRows());
        }
    }
}
