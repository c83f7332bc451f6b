package io.tidemark.format.tail;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Entries in {@link Scratch}. The heap keeps each page's first entry and checksum, so a search reads one page. */
final class SpilledEntries implements SortedEntries {
    private static final int PAGE_ENTRIES = 128;
    private static final int PAGE_BYTES = PAGE_ENTRIES * Long.BYTES;
    private static final int PAGES_PER_BULK_READ = 128;

    private final int size;
    private final long[] firstEntries;
    private final int[] checksums;
    private final Scratch.Kept kept;
    private volatile boolean lost;

    SpilledEntries(long[] sorted, Scratch scratch) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(sorted.length * Long.BYTES);
        bytes.asLongBuffer().put(sorted);
        this.size = sorted.length;
        this.firstEntries = new long[(size + PAGE_ENTRIES - 1) / PAGE_ENTRIES];
        this.checksums = new int[firstEntries.length];
        Arrays.setAll(firstEntries, page -> sorted[page * PAGE_ENTRIES]);
        Arrays.setAll(checksums, page -> checksum(bytes.array(), page));
        this.kept = scratch.keep(bytes.array());
    }

    /** Whether a read has failed. */
    boolean lost() {
        return lost;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long ceiling(long value) {
        int page = pageOf(value);
        long next = page + 1 < firstEntries.length ? firstEntries[page + 1] : NONE;
        if (page >= 0) {
            for (LongBuffer entries = read(page, page + 1); entries.hasRemaining(); ) {
                long entry = entries.get();
                if (entry >= value) {
                    return entry;
                }
            }
        }
        return next;
    }

    @Override
    public long floor(long value) {
        int page = pageOf(value);
        if (page < 0) {
            return NONE;
        }
        LongBuffer entries = read(page, page + 1);
        int index = entries.limit() - 1;
        while (entries.get(index) > value) {
            index--;
        }
        return entries.get(index);
    }

    @Override
    public long[] toArray() {
        LongBuffer all = LongBuffer.allocate(size);
        for (int page = 0; page < checksums.length; page += PAGES_PER_BULK_READ) {
            all.put(read(page, page + PAGES_PER_BULK_READ));
        }
        return all.array();
    }

    @Override
    public long memoryBytes() {
        return (long) checksums.length * (Long.BYTES + Integer.BYTES);
    }

    /** The last page that starts at or below the value, or -1. */
    private int pageOf(long value) {
        int found = Arrays.binarySearch(firstEntries, value);
        return found >= 0 ? found : -found - 2;
    }

    private LongBuffer read(int fromPage, int toPage) {
        byte[] bytes = new byte[Math.min(size * Long.BYTES, toPage * PAGE_BYTES) - fromPage * PAGE_BYTES];
        try {
            kept.read(fromPage * PAGE_BYTES, bytes);
            for (int page = 0; page * PAGE_BYTES < bytes.length; page++) {
                if (checksum(bytes, page) != checksums[fromPage + page]) {
                    throw new IOException("its bytes have changed");
                }
            }
        } catch (IOException e) {
            lost = true;
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot read this server's copy of the unsettled keys from its disk: " + e
                            + ". Try again, and it will read them from the store.",
                    e);
        }
        return ByteBuffer.wrap(bytes).asLongBuffer();
    }

    private static int checksum(byte[] bytes, int page) {
        return Envelope.checksum(bytes, page * PAGE_BYTES, Math.min(PAGE_BYTES, bytes.length - page * PAGE_BYTES));
    }
}
