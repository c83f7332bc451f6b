package io.tidemark.format.vector;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.Search;
import io.tidemark.store.Excerpt;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds deletes in shards, in three steps that each read what they lack together: heads, blocks and digests. */
public final class DeleteLogReader {
    /** Until the key of its row has been compared. */
    public static final int BYTES_PER_DOUBT = 150;

    private static final int PARALLEL_SHARDS = 32;
    private static final int PARALLEL_FILTERS = 8;
    /** Each false hit costs a block. At 4 bytes a delete, one row in 1,700 is one. */
    private static final long FILTER_SLOTS_PER_DELETE = 2;

    private static final long MIXER = 0x9E3779B97F4A7C15L;
    /** A search that needs one block in this many reads them all, and leaves a filter of their addresses. */
    private static final int BLOCKS_PER_BLOCK_NEEDED = 8;

    private record HeadKey(Slice origin) implements CacheKey {}

    private record SectionKey(Slice origin) implements CacheKey {}

    private record FilterKey(Slice origin) implements CacheKey {}

    private record Doubt(long address, long instant, int section, int place) {}

    private record Section(DeleteLogFormat.Head head, int number, AddressRanges wanted) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;

    public DeleteLogReader(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
    }

    /** The deletes of single rows, as address, instant and doubt, in no order. What it reads stays cached. */
    public DigestRows of(List<DeleteLogShard> shards, long[] ascendingAddresses, Allowance memory) {
        AddressRanges all = AddressRanges.exactly(ascendingAddresses);
        List<DeleteLogShard> touched = touched(shards, all);
        if (touched.isEmpty()) {
            return new DigestRows();
        }
        List<DeleteLogFormat.Head> heads = heads(touched, true);
        Map<Slice, HashFilter> filters = filters(heads, all);
        List<Section> blocks = new ArrayList<>();
        for (DeleteLogFormat.Head head : heads) {
            blocks.addAll(blocksIn(
                    head, passing(head.shard(), all, filters.get(head.shard().slice()))));
        }
        return blocks.isEmpty() ? new DigestRows() : read(blocks, true, memory);
    }

    /** The same for long ranges, which would push the blocks of lookups out of the cache. */
    public DigestRows in(List<DeleteLogShard> shards, AddressRanges ranges) {
        return read(blocksIn(heads(touched(shards, ranges), false), ranges), false, Allowance.CLAIMED);
    }

    /**
     * The same in stretches of addresses, each with about so many deletes and read when it is asked for. There is at least one,
     * and all the deletes of a row are in the same.
     */
    public List<Supplier<DigestRows>> inStretches(List<DeleteLogShard> shards, AddressRanges ranges, int deletes) {
        List<DeleteLogFormat.Head> heads = heads(touched(shards, ranges), false);
        long[] firsts = blocksIn(heads, ranges).stream()
                .mapToLong(block -> block.head().firstAddresses()[block.number()])
                .sorted()
                .toArray();
        int step = Math.max(1, deletes / DeleteLogFormat.BLOCK_DELETES);
        List<Supplier<DigestRows>> stretches = new ArrayList<>();
        long start = 0;
        for (int block = step; start < Long.MAX_VALUE; block += step) {
            long end = block < firsts.length ? firsts[block] : Long.MAX_VALUE;
            if (end > start) {
                AddressRanges stretch = ranges.within(start, end);
                stretches.add(() -> read(blocksIn(heads, stretch), false, Allowance.CLAIMED));
                start = end;
            }
        }
        return stretches;
    }

    private static List<Section> blocksIn(List<DeleteLogFormat.Head> heads, AddressRanges ranges) {
        return heads.stream().flatMap(head -> blocksIn(head, ranges).stream()).toList();
    }

    /** Puts what every lookup needs of the shards into the cache. */
    public void loadHeads(List<DeleteLogShard> shards) {
        heads(shards, true);
    }

    /** Puts all of a shard into the cache, with a filter of its addresses. */
    public void loadWhole(DeleteLogShard shard) {
        DeleteLogFormat.Head head = heads(List.of(shard), true).get(0);
        AddressRanges all = AddressRanges.of(shard.first(), shard.last() + 1);
        open(
                IntStream.range(0, head.ends().length)
                        .mapToObj(number -> new Section(head, number, all))
                        .toList(),
                true);
        cache.get(new FilterKey(shard.slice()), () -> makeFilter(head), HashFilter::memoryBytes);
    }

    private static List<DeleteLogShard> touched(List<DeleteLogShard> shards, AddressRanges ranges) {
        List<DeleteLogShard> touched = new ArrayList<>(shards);
        touched.removeIf(shard -> !ranges.touch(shard.first(), shard.last()));
        return touched;
    }

    /** Rows that lie all over a table are in nearly every block of the log, though hardly any of them is dead. */
    private Map<Slice, HashFilter> filters(List<DeleteLogFormat.Head> heads, AddressRanges rows) {
        Map<Slice, HashFilter> filters = new HashMap<>();
        List<DeleteLogFormat.Head> due = new ArrayList<>();
        for (DeleteLogFormat.Head head : heads) {
            HashFilter cached = cache.ifPresent(new FilterKey(head.shard().slice()));
            if (cached != null) {
                filters.put(head.shard().slice(), cached);
            } else if (rows.from().length > 1
                    && blocksIn(head, rows).size() * BLOCKS_PER_BLOCK_NEEDED >= head.firstAddresses().length) {
                due.add(head);
            }
        }
        Iterator<HashFilter> made = scheduler
                .map(
                        due,
                        PARALLEL_FILTERS,
                        head -> cache.get(
                                new FilterKey(head.shard().slice()), () -> makeFilter(head), HashFilter::memoryBytes))
                .iterator();
        due.forEach(head -> filters.put(head.shard().slice(), made.next()));
        return filters;
    }

    private HashFilter makeFilter(DeleteLogFormat.Head head) {
        DeleteLogShard shard = head.shard();
        HashFilter filter = new HashFilter(FILTER_SLOTS_PER_DELETE * shard.deletes(), KeyHash.BITS);
        List<Section> blocks = blocksIn(head, AddressRanges.of(shard.first(), shard.last() + 1));
        Iterator<ByteBuffer> bodies = open(blocks, false).iterator();
        blocks.forEach(block -> visit(block, bodies.next(), (address, instant, doubt) -> filter.add(hash(address))));
        return filter;
    }

    private static AddressRanges passing(DeleteLogShard shard, AddressRanges rows, @Nullable HashFilter filter) {
        if (filter != null && rows.from().length == 1) {
            return filter.mayContain(hash(rows.from()[0])) ? rows : AddressRanges.exactly(new long[0]);
        }
        return filter == null
                ? rows
                : AddressRanges.exactly(Arrays.stream(
                                rows.from(),
                                rows.firstEndingAfter(shard.first()),
                                rows.firstEndingAfter(shard.last() + 1))
                        .filter(address -> filter.mayContain(hash(address)))
                        .toArray());
    }

    private static long hash(long address) {
        long mixed = address * MIXER;
        return (mixed ^ mixed >>> Integer.SIZE) * MIXER >>> (Long.SIZE - KeyHash.BITS);
    }

    private DigestRows read(List<Section> blocks, boolean keep, Allowance memory) {
        Iterator<ByteBuffer> bodies = open(blocks, keep).iterator();
        List<Section> doubted = new ArrayList<>();
        List<Doubt> doubts = new ArrayList<>();
        DigestRows found = new DigestRows();
        for (Section block : blocks) {
            int doubtsBefore = doubts.size();
            visit(block, bodies.next(), (address, instant, doubt) -> {
                if (doubt < 0) {
                    found.add(address, instant, KeyDigest.NONE);
                } else {
                    doubts.add(new Doubt(address, instant, doubted.size(), doubt));
                }
            });
            if (doubts.size() > doubtsBefore) {
                memory.take((long) BYTES_PER_DOUBT * (doubts.size() - doubtsBefore));
                doubted.add(new Section(block.head(), block.head().digestsOf(block.number()), block.wanted()));
            }
        }
        List<ByteBuffer> digests = open(doubted, keep);
        for (Doubt doubt : doubts) {
            found.add(
                    doubt.address(),
                    doubt.instant(),
                    doubted.get(doubt.section()).head().digest(digests.get(doubt.section()), doubt.place()));
        }
        return found;
    }

    /** The deletes of one address may go on into the next block. */
    private static List<Section> blocksIn(DeleteLogFormat.Head head, AddressRanges ranges) {
        List<Section> blocks = new ArrayList<>();
        long[] firsts = head.firstAddresses();
        int block = 0;
        for (int range = ranges.firstEndingAfter(firsts[0]);
                range < ranges.from().length
                        && ranges.from()[range] <= head.shard().last();
                range++) {
            long from = ranges.from()[range];
            block = Math.max(block, Search.first(block, firsts.length, i -> firsts[i] >= from) - 1);
            for (; block < firsts.length && firsts[block] < ranges.to()[range]; block++) {
                blocks.add(new Section(head, block, ranges));
            }
        }
        return blocks;
    }

    private static void visit(Section block, ByteBuffer body, DeleteLogFormat.Visitor wanted) {
        AddressRanges ranges = block.wanted();
        int[] range = {ranges.firstEndingAfter(block.head().firstAddresses()[block.number()])};
        block.head().visit(block.number(), body.duplicate(), (address, instant, doubt) -> {
            while (range[0] < ranges.to().length && ranges.to()[range[0]] <= address) {
                range[0]++;
            }
            if (range[0] < ranges.from().length && ranges.from()[range[0]] <= address) {
                wanted.visit(address, instant, doubt);
            }
        });
    }

    private List<DeleteLogFormat.Head> heads(List<DeleteLogShard> shards, boolean keep) {
        List<DeleteLogFormat.Head> heads = new ArrayList<>();
        List<DeleteLogShard> missing = new ArrayList<>();
        for (DeleteLogShard shard : shards) {
            DeleteLogFormat.Head cached = cache.ifPresent(new HeadKey(shard.slice()));
            if (cached == null) {
                missing.add(shard);
            } else {
                // The same bytes may have been read with other instants, before their record had its place.
                heads.add(cached.of(shard));
            }
        }
        heads.addAll(scheduler.map(
                missing,
                PARALLEL_SHARDS,
                shard -> keep
                        ? cache.get(new HeadKey(shard.slice()), () -> readHead(shard), DeleteLogReader::memoryBytes)
                                .of(shard)
                        : readHead(shard)));
        return heads;
    }

    private DeleteLogFormat.Head readHead(DeleteLogShard shard) {
        Slice head = shard.slice().slice(0, shard.headLength());
        return Twins.either(
                () -> DeleteLogFormat.Head.parse(shard, store.read(head)),
                () -> DeleteLogFormat.Head.parse(shard, store.read(Twins.of(head))));
    }

    private static long memoryBytes(DeleteLogFormat.Head head) {
        return head.bytes().length + 2L * Long.BYTES * head.firstAddresses().length;
    }

    /** Sections of one shard are neighbours in the list. */
    private List<ByteBuffer> open(List<Section> sections, boolean keep) {
        ByteBuffer[] bodies = new ByteBuffer[sections.size()];
        Map<Slice, List<Integer>> missing = new LinkedHashMap<>();
        for (int i = 0; i < bodies.length; i++) {
            DeleteLogFormat.Head head = sections.get(i).head();
            int number = sections.get(i).number();
            byte[] sealed =
                    head.holds(number) ? head.copyOf(number) : cache.ifPresent(new SectionKey(head.sliceOf(number)));
            if (sealed == null) {
                missing.computeIfAbsent(head.shard().slice(), shard -> new ArrayList<>())
                        .add(i);
            } else {
                // A head is cached with sections that nobody has checked yet, and may have come from either copy.
                Slice place = head.sliceOf(number);
                bodies[i] = Twins.either(
                        () -> head.open(number, sealed),
                        () -> Twins.either(
                                () -> head.open(number, store.read(place)),
                                () -> head.open(number, store.read(Twins.of(place)))));
            }
        }
        scheduler.map(List.copyOf(missing.entrySet()), PARALLEL_SHARDS, ofShard -> {
            List<Slice> parts = ofShard.getValue().stream()
                    .map(i -> sections.get(i).head().sliceOf(sections.get(i).number()))
                    .toList();
            List<Section> wanted =
                    ofShard.getValue().stream().map(sections::get).toList();
            Iterator<ByteBuffer> opened = Twins.either(
                            () -> open(
                                    wanted,
                                    keep
                                            ? store.readParts(new Excerpt(ofShard.getKey(), null, parts), scheduler)
                                            : JoinedReads.DISTANT.read(store, null, parts, scheduler),
                                    keep),
                            () -> open(
                                    wanted,
                                    JoinedReads.DISTANT.read(
                                            store,
                                            null,
                                            parts.stream().map(Twins::of).toList(),
                                            scheduler),
                                    keep))
                    .iterator();
            ofShard.getValue().forEach(i -> bodies[i] = opened.next());
            return ofShard;
        });
        return Arrays.asList(bodies);
    }

    private List<ByteBuffer> open(List<Section> sections, List<ByteBuffer> read, boolean keep) {
        List<ByteBuffer> bodies = new ArrayList<>();
        for (Section section : sections) {
            ByteBuffer bytes = read.get(bodies.size());
            byte[] sealed = new byte[bytes.remaining()];
            bytes.duplicate().get(sealed);
            bodies.add(section.head().open(section.number(), sealed));
            if (keep) {
                cache.put(new SectionKey(section.head().sliceOf(section.number())), sealed, sealed.length);
            }
        }
        return bodies;
    }
}
