package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.run.RunReader;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lowest addresses that are offered above a start, each once, in bounded memory. An answer of any size is a
 * series of such windows, so one that is refused memory only keeps fewer. Safe to share between threads.
 */
final class AddressWindow implements RunReader.HitConsumer, AutoCloseable {
    /** It has so many places whatever the heap holds, or an answer would take very many windows. */
    private static final int LEAST_PLACES = 1 << 13;

    /** With its half of the copy that it ends with. */
    private static final long BYTES_PER_PLACE = 12;

    private final ReadRoom answer;
    private final ReadRoom room;
    private final long after;
    private volatile int capacity;
    private final LongPredicate fileInTable;
    private final LongPredicate supersedesEarlier;
    /** If set, it takes no other addresses. */
    private long @Nullable [] among;

    private volatile long floor = Address.BEFORE_ALL;
    private boolean displaced;
    private long lastFileId = -1;
    private boolean lastFileSupersedes;
    private long[] addresses = new long[8];
    private int count;
    private volatile long ceiling = Address.AFTER_ALL;

    /** A candidate in a file that {@code supersedesEarlier} displaces all lower ones; see {@link #displacer}. */
    AddressWindow(
            long after, int capacity, LongPredicate fileInTable, LongPredicate supersedesEarlier, ReadRoom answer) {
        this.answer = answer;
        this.room = answer.part();
        this.supersedesEarlier = supersedesEarlier;
        this.after = after;
        this.capacity = capacity;
        this.fileInTable = fileInTable;
    }

    @Override
    public boolean wants(long fileId) {
        if (fileId < Address.fileId(floor)) {
            noteDisplaced();
            return false;
        }
        return fileId >= Address.fileId(after) && fileId <= Address.fileId(ceiling) && fileInTable.test(fileId);
    }

    @Override
    public void accept(long fileId, int position) {
        long address = Address.of(fileId, position);
        if (address > after && address <= ceiling && (among == null || Arrays.binarySearch(among, address) >= 0)) {
            add(address);
        }
    }

    /** One that takes what this one would, and keeps at most so many. */
    AddressWindow emptyCopy(int most) {
        return emptyCopy(Math.min(capacity, most), fileInTable, among);
    }

    /** One with room for all these addresses, which ascend, and for no others. */
    AddressWindow emptyAmong(long[] only) {
        return emptyCopy(only.length, fileId -> hasOneOf(only, fileId), only);
    }

    private AddressWindow emptyCopy(int most, LongPredicate files, long @Nullable [] only) {
        AddressWindow copy = new AddressWindow(after, most, files, _ -> false, answer);
        copy.among = only;
        copy.ceiling = ceiling;
        return copy;
    }

    private static boolean hasOneOf(long[] addresses, long fileId) {
        int found = Arrays.binarySearch(addresses, Address.of(fileId, 0));
        return found >= 0 || (~found < addresses.length && Address.fileId(addresses[~found]) == fileId);
    }

    /** For a search that has offered nothing above this address. */
    synchronized void endAt(long last) {
        ceiling = Math.min(ceiling, last);
    }

    /** The candidate that lower ones gave way to. They are only known to be dead if its real key is the wanted one. */
    synchronized OptionalLong displacer() {
        dropBelowFloor();
        return displaced ? OptionalLong.of(floor) : OptionalLong.empty();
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
        if (address < floor) {
            displaced = true;
            return;
        }
        if (supersedes(Address.fileId(address))) {
            floor = address;
        }
        if (count == addresses.length) {
            makeRoom();
        }
        if (address <= ceiling) {
            addresses[count++] = address;
        }
    }

    private void makeRoom() {
        dropBelowFloor();
        if (count <= addresses.length / 2) {
            return;
        }
        int places = Math.min(2 * addresses.length, 2 * capacity);
        if (places > addresses.length
                && (places <= LEAST_PLACES || room.takeIfFree(BYTES_PER_PLACE * places - room.ownBytes()))) {
            addresses = Arrays.copyOf(addresses, places);
        } else {
            capacity = Math.min(capacity, addresses.length / 2);
            trim();
        }
    }

    /** Once the addresses that it gave are no longer needed. */
    @Override
    public void close() {
        room.close();
    }

    private synchronized void noteDisplaced() {
        displaced = true;
    }

    /** A hot key has thousands of versions in a row, so the last file's answer is kept. */
    private boolean supersedes(long fileId) {
        if (fileId != lastFileId) {
            lastFileId = fileId;
            lastFileSupersedes = supersedesEarlier.test(fileId);
        }
        return lastFileSupersedes;
    }

    private void dropBelowFloor() {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (addresses[i] >= floor) {
                addresses[kept++] = addresses[i];
            }
        }
        displaced |= kept < count;
        count = kept;
    }

    private void trim() {
        dropBelowFloor();
        Arrays.sort(addresses, 0, count);
        int kept = 0;
        long previous = Address.BEFORE_ALL;
        boolean inTable = false;
        for (int i = 0; i < count && addresses[i] <= ceiling; i++) {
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
