package io.tidemark.engine.merge;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.format.run.Search;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.MarkerRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a {@link MarkerRun} that is stored, and of its twin.
 *
 * <pre>
 * run       = page* directory
 * page      = envelope("TMMP", 1, (high:i64le low:i64le rank:i64le)*)   256 in the order of their keys, or fewer in the last
 * directory = envelope("TMMD", 1, high:i64le*)                          of each page's first key
 * </pre>
 */
record StoredMarkers(Storage node, MarkerRun run) {
    static final String EXTENSION = "markers";

    private static final Envelope PAGE = new Envelope("TMMP", 1);
    private static final Envelope DIRECTORY = new Envelope("TMMD", 1);
    private static final int PAGE_MARKERS = 256;
    private static final int WORDS = 3;
    private static final int PAGE_BYTES = PAGE_MARKERS * WORDS * Long.BYTES + Envelope.OVERHEAD_BYTES;
    private static final int PAGES_PER_READ = 128;
    private static final int PARALLEL_READS = 16;

    /** @param page -1 for the directory */
    private record PageOf(OwnObject origin, int page) implements CacheKey {}

    /** They must be in order. It reads both copies back, since nothing else will have them. */
    static MarkerRun write(Storage node, String location, Stream<Marker> markers, long timeMillis) {
        LongStream.Builder firsts = LongStream.builder();
        LongSummaryStatistics ranks = new LongSummaryStatistics();
        try (Upload first = node.store().upload(location);
                Upload twin = node.store().upload(Twins.of(location))) {
            Consumer<byte[]> write = bytes -> List.of(first, twin).forEach(copy -> copy.write(bytes, 0, bytes.length));
            markers.gather(Gatherers.windowFixed(PAGE_MARKERS)).forEach(page -> {
                firsts.add(page.getFirst().high());
                page.forEach(marker -> ranks.accept(marker.rank()));
                write.accept(PAGE.seal(
                        page.size() * WORDS * Long.BYTES,
                        body -> page.forEach(marker -> body.putLong(marker.high())
                                .putLong(marker.low())
                                .putLong(marker.rank()))));
            });
            long[] highs = firsts.build().toArray();
            write.accept(DIRECTORY.seal(
                    highs.length * Long.BYTES, body -> Arrays.stream(highs).forEach(body::putLong)));
            first.finish();
            twin.finish();
        }
        StoredMarkers written = new StoredMarkers(
                node, new MarkerRun(ranks.getCount(), ranks.getMax(), timeMillis, List.of(), location));
        try {
            List.of(location, Twins.of(location)).forEach(written::readBack);
        } catch (DamagedObjectException lost) {
            throw ErrorCode.UNAVAILABLE.error("The store did not keep a table's markers. " + lost.getMessage());
        }
        return written.run;
    }

    /** The next commits will ask for the newest markers, so it leaves those of a small run in the cache. */
    void readBack(String copy) {
        keep(-1, readDirectory(copy));
        for (int first = 0; first < pages(); first += PAGES_PER_READ) {
            List<long[]> read = readPages(copy, first, Math.min(pages(), first + PAGES_PER_READ));
            for (int i = 0;
                    i < read.size()
                            && (long) pages() * PAGE_BYTES < node.cache().budgetBytes() / 16;
                    i++) {
                keep(first + i, read.get(i));
            }
        }
    }

    void requireWhole() {
        fromEither(copy -> {
            readBack(copy);
            return copy;
        });
    }

    /** Those of the chosen keys, and perhaps of others of them. */
    List<Marker> among(DigestTable keys, IntPredicate chosen) {
        long[] firsts = node.cache().get(keyOf(-1), () -> fromEither(this::readDirectory), StoredMarkers::bytesOf);
        Map<Integer, List<Integer>> byPage = new TreeMap<>();
        IntStream.range(0, keys.count()).filter(chosen).forEach(key -> {
            // Digests that share their high half may lie on both sides of a page's start.
            for (int page = Math.max(0, Search.first(0, firsts.length, at -> firsts[at] >= keys.high(key)) - 1);
                    page < firsts.length && firsts[page] <= keys.high(key);
                    page++) {
                byPage.computeIfAbsent(page, _ -> new ArrayList<>()).add(key);
            }
        });
        List<Marker> found = new ArrayList<>();
        Map<Integer, List<Integer>> byRead = new TreeMap<>();
        BiFunction<Integer, long[], Stream<Marker>> search =
                (page, words) -> Objects.requireNonNull(byPage.get(page)).stream()
                        .map(key -> find(words, keys.high(key), keys.low(key)))
                        .filter(Objects::nonNull);
        for (int page : byPage.keySet()) {
            if (node.cache().ifPresent(keyOf(page)) instanceof long[] words) {
                search.apply(page, words).forEach(found::add);
            } else {
                byRead.computeIfAbsent(page / PAGES_PER_READ, _ -> new ArrayList<>())
                        .add(page);
            }
        }
        node.scheduler()
                .map(List.copyOf(byRead.values()), PARALLEL_READS, pages -> {
                    List<long[]> read = fromEither(copy -> readPages(copy, pages.getFirst(), pages.getLast() + 1));
                    return pages.stream()
                            .flatMap(page -> search.apply(page, keep(page, read.get(page - pages.getFirst()))))
                            .toList();
                })
                .forEach(found::addAll);
        return found;
    }

    /** In order, whether or not the run is stored. */
    static Iterator<Marker> all(Storage node, MarkerRun run) {
        return run.location() == null ? run.held().iterator() : new StoredMarkers(node, run).all();
    }

    private Iterator<Marker> all() {
        return IntStream.iterate(0, page -> page < pages(), page -> page + PAGES_PER_READ)
                .boxed()
                .flatMap(first ->
                        fromEither(copy -> readPages(copy, first, Math.min(pages(), first + PAGES_PER_READ))).stream())
                .flatMap(words -> IntStream.range(0, words.length / WORDS).mapToObj(at -> markerAt(words, at)))
                .iterator();
    }

    private static @Nullable Marker find(long[] words, long high, long low) {
        int count = words.length / WORDS;
        int at = Search.first(
                0, count, i -> words[i * WORDS] > high || (words[i * WORDS] == high && words[i * WORDS + 1] >= low));
        return at < count && words[at * WORDS] == high && words[at * WORDS + 1] == low ? markerAt(words, at) : null;
    }

    private static Marker markerAt(long[] words, int at) {
        return new Marker(words[at * WORDS], words[at * WORDS + 1], words[at * WORDS + 2]);
    }

    private long[] keep(int page, long[] words) {
        node.cache().put(keyOf(page), words, bytesOf(words));
        return words;
    }

    private static long bytesOf(long[] words) {
        return (long) Long.BYTES * words.length;
    }

    private PageOf keyOf(int page) {
        return new PageOf(new OwnObject(location()), page);
    }

    private String location() {
        return Objects.requireNonNull(run.location());
    }

    private <T> T fromEither(Function<String, T> read) {
        return Twins.either(() -> read.apply(location()), () -> read.apply(Twins.of(location())));
    }

    private long[] readDirectory(String copy) {
        Slice slice = new Slice(copy, endOfPages(), (long) pages() * Long.BYTES + Envelope.OVERHEAD_BYTES);
        return wordsOf(DIRECTORY.open(node.store().read(slice), copy));
    }

    private List<long[]> readPages(String copy, int first, int end) {
        long offset = (long) first * PAGE_BYTES;
        byte[] bytes =
                node.store().read(new Slice(copy, offset, Math.min((long) end * PAGE_BYTES, endOfPages()) - offset));
        return IntStream.iterate(0, from -> from < bytes.length, from -> from + PAGE_BYTES)
                .mapToObj(from -> wordsOf(
                        PAGE.open(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES)), copy)))
                .toList();
    }

    private static long[] wordsOf(ByteBuffer body) {
        long[] words = new long[body.remaining() / Long.BYTES];
        body.asLongBuffer().get(words);
        return words;
    }

    private int pages() {
        return Math.toIntExact(Math.ceilDiv(run.count(), PAGE_MARKERS));
    }

    private long endOfPages() {
        return run.count() * WORDS * Long.BYTES + (long) pages() * Envelope.OVERHEAD_BYTES;
    }
}
