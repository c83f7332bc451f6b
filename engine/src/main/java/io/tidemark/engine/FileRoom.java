package io.tidemark.engine;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ParallelListing;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * How many more files the servers can take in. Each server holds the list of files of every open table, so the smallest heap decides. The figures are in journal/decisions/room-for-files.md.
 */
public final class FileRoom {
    /** In a run's list of files, and in what lookups derive from that. As much again allows for passing work. */
    private static final long BYTES_IN_AN_INDEX = 24;

    /** While it is not packed. */
    public static final long BYTES_OF_A_FILE = 1024;

    public static final long BYTES_OF_A_FOLLOWED_FILE = 1536;
    /** Until its record is applied, a new file is also in a listing, a request and that record's encodings. */
    public static final long BYTES_OF_TAKING_A_FILE = 2048;

    /** Requests of fewer files hardly show in a heap. It is also one page of a listing on S3. */
    private static final int FEW_FILES = ParallelListing.PAGE;
    /** Hadoop puts a checksum file beside each data file. */
    private static final int LISTED_FOR_A_FILE = 2;

    /** The figures above allow for a path of this length. */
    private static final int USUAL_PATH_LENGTH = 128;
    /** A take-in holds many copies of each path. */
    private static final double CHARACTERS_AS_HEAVY_AS_A_FILE = 200;

    private static final int SHORT_LISTINGS_AT_ONCE = 256;
    private static final int SAMPLES_OF_A_TABLE = 16;

    private final Heap heap;
    private final AtomicLong keptFromCaches = new AtomicLong();
    private final LongSupplier smallestHeapBytes;
    private final Supplier<List<TableState>> openTables;
    private final AtomicLong filesOnTheirWay = new AtomicLong();
    private final AtomicBoolean inLongListing = new AtomicBoolean();

    public FileRoom(Heap heap, LongSupplier smallestHeapBytes, Supplier<List<TableState>> openTables) {
        this.heap = heap;
        this.smallestHeapBytes = smallestHeapBytes;
        this.openTables = openTables;
    }

    /** The most that one request may add. A quarter of the heap is left for all else, since caches give way. */
    public long mostFiles() {
        return Math.max(0, smallestHeapBytes.getAsLong() / 4 * 3 - heldBytes())
                / (BYTES_OF_A_FILE + BYTES_OF_TAKING_A_FILE);
    }

    /** Has the caches make room for the files that this server holds, is taking in, or has yet to settle. */
    public void fitCaches() {
        long unsettled = openTables.get().stream()
                .flatMap(table -> table.tail().commits().values().stream())
                .mapToLong(commit -> commit.parts().size())
                .sum();
        long held = heldBytes()
                + unsettled * BYTES_OF_A_FILE
                + filesOnTheirWay.get() * (BYTES_OF_A_FILE + BYTES_OF_TAKING_A_FILE);
        heap.keepFromCaches(held - keptFromCaches.getAndSet(held));
    }

    private long heldBytes() {
        return openTables.get().stream().mapToLong(FileRoom::bytesOf).sum();
    }

    /** How far the take-in of a followed table has come, if this server has it open. The table may not have its name yet. */
    public Optional<Intake> intakeOf(String table) {
        return openTables.get().stream()
                .filter(state -> state.name().equals(table))
                .flatMap(state -> Stream.ofNullable(state.files().intakeOf(Intake.FOLLOWER)))
                .max(Comparator.comparingInt(Intake::files));
    }

    private static long bytesOf(TableState table) {
        FileSet files = table.files();
        return weightOf(files.loose()) * (table.following() == null ? BYTES_OF_A_FILE : BYTES_OF_A_FOLLOWED_FILE)
                + files.everyPage()
                        .mapToLong(page -> page.files().bytes().length
                                + page.remaining()
                                        * BYTES_IN_AN_INDEX
                                        * (table.indexes().size() + 1))
                        .sum();
    }

    /** How many files with a usual path take as much heap as this one. */
    public static double weightOf(String location) {
        return 1 + Math.max(0, location.length() - USUAL_PATH_LENGTH) / CHARACTERS_AS_HEAVY_AS_A_FILE;
    }

    public static long weightOf(List<String> locations) {
        return Math.round(locations.stream().mapToDouble(FileRoom::weightOf).sum());
    }

    /** Every commit of files asks, so a sample must do. */
    private static long weightOf(TreePMap<Long, DataFile> loose) {
        int count = loose.size();
        if (count < FEW_FILES) {
            return count;
        }
        return Math.round(count
                * LongStream.range(0, SAMPLES_OF_A_TABLE)
                        .mapToObj(i -> loose.ceilingEntry(loose.firstKey()
                                        + i * (loose.lastKey() - loose.firstKey()) / SAMPLES_OF_A_TABLE)
                                .getValue())
                        .mapToDouble(file -> weightOf(file.source().location()))
                        .average()
                        .orElse(1));
    }

    /** Throws {@code too_large} unless these files fit. */
    public void require(List<String> locations) {
        long weight = weightOf(locations);
        if (weight > mostFiles()) {
            throw refuse("take " + locations.size() + " more files"
                    + (weight > locations.size() ? ", which count as " + weight + " for their long paths" : ""));
        }
    }

    /** Runs a take-in, or throws {@code unavailable} if others that are running leave it no room. */
    public <T> T during(long files, Supplier<T> takeIn) {
        if (files < FEW_FILES) {
            return takeIn.get();
        }
        long others = filesOnTheirWay.getAndAdd(files);
        try {
            if (others > 0 && others + files > mostFiles()) {
                throw ErrorCode.UNAVAILABLE.error("Cannot take " + files + " files while " + others
                        + " others are being taken in. Repeat the request.");
            }
            fitCaches();
            return takeIn.get();
        } finally {
            filesOnTheirWay.addAndGet(-files);
        }
    }

    /** The same store, for listing a user's folder. It refuses one whose names alone would crowd the heap. */
    public ObjectStore listing(ObjectStore store, Scheduler scheduler) {
        return new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                if (limit < Integer.MAX_VALUE) {
                    return store.list(folder, limit);
                }
                ListPage page = store.page(folder, ListPage.START, FEW_FILES);
                List<ObjectInfo> first = page.objects();
                if (page.next() == null) {
                    return first;
                }
                ParallelListing listing = new ParallelListing(store, scheduler, folder, page);
                int most = mostNames(first);
                int few = most / SHORT_LISTINGS_AT_ONCE;
                // A bucket's pages mostly wait, so its short listings do not take turns.
                if (Locations.isS3Uri(folder) && few > first.size()) {
                    List<ObjectInfo> some = listing.upTo(few);
                    if (some.size() <= few) {
                        return some;
                    }
                }
                while (inLongListing.getAndSet(true)) {
                    scheduler.sleep(Duration.ofMillis(10));
                }
                try {
                    return whole(listing, folder, first);
                } finally {
                    inLongListing.set(false);
                }
            }
        };
    }

    private int mostNames(List<ObjectInfo> first) {
        long weight = weightOf(first.stream().map(ObjectInfo::location).toList());
        return Math.clamp(LISTED_FOR_A_FILE * mostFiles() * first.size() / weight, FEW_FILES, Integer.MAX_VALUE - 1);
    }

    private List<ObjectInfo> whole(ParallelListing listing, String folder, List<ObjectInfo> first) {
        int most = mostNames(first);
        List<ObjectInfo> listed = listing.upTo(most);
        if (listed.size() > most) {
            throw refuse("take " + folder + ", which has over " + most + " files");
        }
        return listed;
    }

    /** @param what completes "Cannot ..." */
    public TidemarkException refuse(String what) {
        long held = openTables.get().stream()
                .mapToLong(table -> table.files().stored().files())
                .sum();
        return ErrorCode.TOO_LARGE.error("Cannot " + what + ": the limit is " + mostFiles()
                + " files at once, since the smallest server has a heap of " + (smallestHeapBytes.getAsLong() >> 20)
                + " MiB and the open tables hold " + held + " files. Give every server more memory, or take in fewer"
                + " files at a time. A file needs " + ((BYTES_OF_A_FILE + BYTES_OF_TAKING_A_FILE) >> 10)
                + " KiB while it is taken in, and " + (BYTES_OF_A_FILE >> 10)
                + " KiB until it is packed to a tenth of that.");
    }
}
