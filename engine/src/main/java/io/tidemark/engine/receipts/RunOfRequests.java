package io.tidemark.engine.receipts;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Receipt;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The bytes of one of {@link Ledger#recentRuns}, and of its twin. The directory is cached, and rules out all but one in 16 million
 * of the names that the run lacks.
 *
 * <pre>
 * run       = page* directory
 * page      = envelope("TMQP", 1, (bucket:i16le high:i64le low:i64le instant:i64le)*)   256 in order, or fewer in the last
 * directory = envelope("TMQD", 1, high:i64le* low:i32le*)   of each page's first digest, and then of every digest
 * </pre>
 */
record RunOfRequests(Storage node, ReceiptRun run) {
    static final String EXTENSION = "requests";

    private static final Envelope PAGE = new Envelope("TMQP", 1);
    private static final Envelope DIRECTORY = new Envelope("TMQD", 1);
    private static final int PAGE_RECEIPTS = 256;
    private static final int RECEIPT_BYTES = Short.BYTES + 3 * Long.BYTES;
    private static final int PAGE_BYTES = PAGE_RECEIPTS * RECEIPT_BYTES + Envelope.OVERHEAD_BYTES;

    /** More are read in one request, with all between them. */
    private static final int MOST_SINGLE_PAGES = 16;

    private record DirectoryOf(OwnObject origin) implements CacheKey {}

    private record Directory(long[] firsts, int[] lows) {
        IntStream pagesThatMayHave(ReceiptKey key) {
            int found = Arrays.binarySearch(firsts, key.high());
            // Digests that share their high half may lie on both sides of a page's start.
            return IntStream.range(Math.max(0, found < 0 ? -found - 2 : found - 1), firsts.length)
                    .takeWhile(page -> firsts[page] <= key.high())
                    .filter(page -> has(page, (int) key.low()));
        }

        private boolean has(int page, int low) {
            for (int i = page * PAGE_RECEIPTS; i < Math.min(lows.length, (page + 1) * PAGE_RECEIPTS); i++) {
                if (lows[i] == low) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Reads both copies back, since nothing else will have these receipts. */
    static ReceiptRun write(Storage node, String location, List<Receipt> receipts, long before) {
        List<Receipt> sorted = receipts.stream()
                .sorted(Comparator.comparing(Receipt::key, ReceiptKey.ORDER))
                .toList();
        List<List<Receipt>> pages = Groups.ofSize(sorted, PAGE_RECEIPTS);
        RunOfRequests written = new RunOfRequests(node, new ReceiptRun(location, sorted.size(), before));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        pages.forEach(page -> bytes.writeBytes(
                PAGE.seal(page.size() * RECEIPT_BYTES, body -> page.forEach(receipt -> put(receipt, body)))));
        bytes.writeBytes(DIRECTORY.seal(written.directoryBytes(), body -> {
            pages.forEach(page -> body.putLong(page.getFirst().key().high()));
            sorted.forEach(receipt -> body.putInt((int) receipt.key().low()));
        }));
        Twins.put(node.store(), location, bytes.toByteArray());
        List.of(location, Twins.of(location)).forEach(written::requireWhole);
        return written.run;
    }

    private static void put(Receipt receipt, ByteBuffer page) {
        ReceiptKey key = receipt.key();
        page.putShort((short) key.bucket())
                .putLong(key.high())
                .putLong(key.low())
                .putLong(receipt.instant());
    }

    /** Whether {@link #among} will most likely make no request. */
    boolean isAtHand() {
        return node.cache().ifPresent(new DirectoryOf(new OwnObject(run.location()))) != null;
    }

    List<Receipt> among(Set<ReceiptKey> keys) {
        Directory directory = node.cache()
                .get(
                        new DirectoryOf(new OwnObject(run.location())),
                        () -> fromEither(this::directory),
                        _ -> directoryBytes());
        List<Integer> pages = keys.stream()
                .flatMapToInt(directory::pagesThatMayHave)
                .distinct()
                .sorted()
                .boxed()
                .toList();
        List<List<Receipt>> read = pages.size() > MOST_SINGLE_PAGES
                ? List.of(all())
                : node.scheduler().map(pages, MOST_SINGLE_PAGES, page -> fromEither(copy -> read(copy, page, 1)));
        return read.stream()
                .flatMap(List::stream)
                .filter(receipt -> keys.contains(receipt.key()))
                .toList();
    }

    List<Receipt> all() {
        return fromEither(copy -> read(copy, 0, pages()));
    }

    /** Throws unless one copy is as written. */
    void requireWhole() {
        fromEither(copy -> {
            requireWhole(copy);
            return copy;
        });
    }

    private void requireWhole(String copy) {
        read(copy, 0, pages());
        directory(copy);
    }

    private <T> T fromEither(Function<String, T> read) {
        return Twins.either(() -> read.apply(run.location()), () -> read.apply(Twins.of(run.location())));
    }

    private Directory directory(String copy) {
        ByteBuffer body = DIRECTORY.open(
                node.store().read(new Slice(copy, endOfPages(), (long) directoryBytes() + Envelope.OVERHEAD_BYTES)),
                copy);
        Directory directory = new Directory(new long[pages()], new int[Math.toIntExact(run.count())]);
        body.asLongBuffer().get(directory.firsts);
        body.position(pages() * Long.BYTES).asIntBuffer().get(directory.lows);
        return directory;
    }

    private List<Receipt> read(String copy, int firstPage, int pageCount) {
        long offset = (long) firstPage * PAGE_BYTES;
        byte[] bytes = node.store()
                .read(new Slice(copy, offset, Math.min((long) pageCount * PAGE_BYTES, endOfPages() - offset)));
        List<Receipt> receipts = new ArrayList<>();
        for (int from = 0; from < bytes.length; from += PAGE_BYTES) {
            ByteBuffer body =
                    PAGE.open(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES)), copy);
            while (body.hasRemaining()) {
                receipts.add(
                        new Receipt(new ReceiptKey(body.getShort(), body.getLong(), body.getLong()), body.getLong()));
            }
        }
        return receipts;
    }

    private int pages() {
        return Math.toIntExact(Math.ceilDiv(run.count(), PAGE_RECEIPTS));
    }

    private int directoryBytes() {
        return Math.toIntExact((long) pages() * Long.BYTES + run.count() * Integer.BYTES);
    }

    private long endOfPages() {
        return run.count() * RECEIPT_BYTES + (long) pages() * Envelope.OVERHEAD_BYTES;
    }
}
