package io.tidemark.engine.receipts;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.engine.Storage;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The bytes of a {@link ReceiptRun}.
 *
 * <pre>
 * run       = page* directory
 * page      = envelope("TMRP", 1, (high:i64le low:i64le)*)   1,024 digests in order, or fewer in the last
 * directory = envelope("TMRD", 1, high:i64le*)               of each page's first digest
 * </pre>
 */
public record RunOfReceipts(Storage node, ReceiptRun run) {
    private static final Envelope PAGE = new Envelope("TMRP", 1);
    private static final Envelope DIRECTORY = new Envelope("TMRD", 1);
    private static final int PAGE_KEYS = 1024;
    private static final int KEY_BYTES = 2 * Long.BYTES;
    private static final int PAGE_BYTES = PAGE_KEYS * KEY_BYTES + Envelope.OVERHEAD_BYTES;
    private static final int PAGES_PER_SCAN_READ = 32;
    private static final int PARALLEL_READS = 16;

    private record DirectoryOf(OwnObject origin) implements CacheKey {}

    /** The keys must be in order. */
    public static RunOfReceipts write(Storage node, String location, Stream<ReceiptKey> keys, long before) {
        LongStream.Builder firsts = LongStream.builder();
        long count = 0;
        try (Upload upload = node.store().upload(location)) {
            for (Iterator<List<ReceiptKey>> pages =
                            keys.gather(Gatherers.windowFixed(PAGE_KEYS)).iterator();
                    pages.hasNext(); ) {
                List<ReceiptKey> page = pages.next();
                firsts.add(page.getFirst().high());
                count += page.size();
                byte[] bytes = PAGE.seal(
                        page.size() * KEY_BYTES,
                        body -> page.forEach(key -> body.putLong(key.high()).putLong(key.low())));
                upload.write(bytes, 0, bytes.length);
            }
            long[] highs = firsts.build().toArray();
            byte[] bytes = DIRECTORY.seal(
                    highs.length * Long.BYTES, body -> Arrays.stream(highs).forEach(body::putLong));
            upload.write(bytes, 0, bytes.length);
            upload.finish();
        }
        return new RunOfReceipts(node, new ReceiptRun(location, count, before));
    }

    /** Those of the keys that it has. */
    List<ReceiptKey> among(List<ReceiptKey> keys) {
        long[] firsts = node.cache()
                .get(new DirectoryOf(new OwnObject(run.location())), this::directory, all -> 8L * all.length);
        Map<Integer, List<ReceiptKey>> byPage = new TreeMap<>();
        for (ReceiptKey key : keys) {
            int found = Arrays.binarySearch(firsts, key.high());
            // Digests that share their high half may lie on both sides of a page's start.
            for (int page = Math.max(0, found < 0 ? -found - 2 : found - 1);
                    page < firsts.length && firsts[page] <= key.high();
                    page++) {
                byPage.computeIfAbsent(page, _ -> new ArrayList<>()).add(key);
            }
        }
        return node
                .scheduler()
                .map(List.copyOf(byPage.entrySet()), PARALLEL_READS, asked -> {
                    List<ReceiptKey> page = read(asked.getKey(), 1);
                    return asked.getValue().stream()
                            .filter(key -> Collections.binarySearch(page, key, ReceiptKey.ORDER) >= 0)
                            .toList();
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** In order, and without their buckets. */
    public Iterator<ReceiptKey> keys() {
        return IntStream.iterate(0, page -> page < pages(), page -> page + PAGES_PER_SCAN_READ)
                .boxed()
                .flatMap(page -> read(page, Math.min(PAGES_PER_SCAN_READ, pages() - page)).stream())
                .iterator();
    }

    /** Reads every byte, and throws unless it is as written. */
    public void requireWhole() {
        keys().forEachRemaining(_ -> {});
        if (directory().length != pages()) {
            throw new DamagedObjectException(run.location(), "its directory does not match its pages");
        }
    }

    private long[] directory() {
        Slice slice = new Slice(run.location(), endOfPages(), (long) pages() * Long.BYTES + Envelope.OVERHEAD_BYTES);
        ByteBuffer body = DIRECTORY.open(node.store().read(slice), run.location());
        return LongStream.generate(body::getLong)
                .limit(body.remaining() / Long.BYTES)
                .toArray();
    }

    private List<ReceiptKey> read(int firstPage, int pageCount) {
        long offset = (long) firstPage * PAGE_BYTES;
        long length = Math.min((long) pageCount * PAGE_BYTES, endOfPages() - offset);
        byte[] bytes = node.store().read(new Slice(run.location(), offset, length));
        List<ReceiptKey> keys = new ArrayList<>();
        for (int from = 0; from < bytes.length; from += PAGE_BYTES) {
            ByteBuffer body = PAGE.open(
                    Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES)), run.location());
            while (body.hasRemaining()) {
                keys.add(new ReceiptKey(0, body.getLong(), body.getLong()));
            }
        }
        return keys;
    }

    private int pages() {
        return Math.toIntExact(Math.ceilDiv(run.count(), PAGE_KEYS));
    }

    private long endOfPages() {
        return run.count() * KEY_BYTES + (long) pages() * Envelope.OVERHEAD_BYTES;
    }
}
