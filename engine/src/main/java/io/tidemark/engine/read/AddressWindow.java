package io.tidemark.engine.read;

import io.tidemark.format.run.RunReader;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Keeps the lowest addresses that are offered above a start, each once, in bounded memory. An answer of any size is a
 * series of such windows. Safe to share between threads.
 */
final class AddressWindow implements RunReader.HitConsumer {
    private final long after;
    private final int capacity;
    private final LongPredicate fileInTable;
    private long[] addresses = new long[8];
    private int count;
    private volatile long ceiling = Address.AFTER_ALL;

    AddressWindow(long after, int capacity, LongPredicate fileInTable) {
        this.after = after;
        this.capacity = capacity;
        this.fileInTable = fileInTable;
    }

    @Override
    public boolean wants(long fileId) {
        return fileId >= Address.fileId(after) && fileId <= Address.fileId(ceiling) && fileInTable.test(fileId);
    }

    @Override
    public void accept(long fileId, int position) {
        long address = Address.of(fileId, position);
        if (address > after && address <= ceiling) {
            add(address);
        }
    }

    /** Every address up to here that was offered has been kept. */
    long ceiling() {
        return ceiling;
    }

    /** The addresses in order, less those of files that are not in the table. */
    synchronized long[] finish() {
        trim();
        return Arrays.copyOf(addresses, count);
    }

    private synchronized void add(long address) {
        if (count == addresses.length) {
            if (count >= 2 * capacity) {
                trim();
            } else {
                addresses = Arrays.copyOf(addresses, Math.min(2 * count, 2 * capacity));
            }
        }
        if (address <= ceiling) {
            addresses[count++] = address;
        }
    }

    private void trim() {
        Arrays.sort(addresses, 0, count);
        int kept = 0;
        long previous = Address.BEFORE_ALL;
        boolean inTable = false;
        for (int i = 0; i < count; i++) {
            long address = addresses[i];
            if (Address.fileId(address) != Address.fileId(previous)) {
                inTable = fileInTable.test(Address.fileId(address));
            }
            if (inTable && address != previous) {
                if (kept == capacity) {
                    ceiling = addresses[kept - 1];
                    break;
                }
                addresses[kept++] = address;
            }
            previous = address;
        }
        count = kept;
    }
}
