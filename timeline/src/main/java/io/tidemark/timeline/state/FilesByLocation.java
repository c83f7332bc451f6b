package io.tidemark.timeline.state;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For work that asks about very many locations, one at a time. The first question takes a pass over the chosen files, and
 * leaves eight bytes for each.
 */
public final class FilesByLocation {
    private final FileSet files;
    private final FileQuery chosen;
    private final long idMask;

    /** Ascending. Each has an id in its low bits, and a hash of the location in the others. */
    private volatile long @Nullable [] entries;

    public FilesByLocation(FileSet files, FileQuery chosen) {
        this.files = files;
        this.chosen = chosen;
        this.idMask = -1L >>> Long.numberOfLeadingZeros(files.nextId() + 1);
    }

    /** In id order. */
    public Stream<DataFile> at(String location) {
        long[] all = entries();
        long hash = hash(location);
        int found = Arrays.binarySearch(all, hash);
        return Arrays.stream(all, found < 0 ? -found - 1 : found, all.length)
                .takeWhile(entry -> (entry & ~idMask) == hash)
                .mapToObj(entry -> Objects.requireNonNull(files.find(entry & idMask)))
                .filter(file -> file.source().location().equals(location));
    }

    public boolean has(String location) {
        return at(location).findAny().isPresent();
    }

    private long[] entries() {
        long[] all = entries;
        if (all == null) {
            all = files.matching(chosen)
                    .mapToLong(file -> hash(file.source().location()) | file.id())
                    .toArray();
            Arrays.sort(all);
            entries = all;
        }
        return all;
    }

    private long hash(String location) {
        return ((long) location.hashCode() << Integer.SIZE) & ~idMask;
    }
}
