package io.tidemark.engine.settling;

import io.tidemark.core.Since;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Search;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.timeline.state.DeleteScope;
import io.tidemark.timeline.state.Provenance;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one round settles, and the rows that they apply to. A write is a row of {@link DigestRows}: its key's hash,
 * its place, and its key's digest. A place is like an {@link Address}, with the number of a part for the file.
 *
 * @param settledThrough how far the files below {@code firstNewFile} are settled
 * @param firstNewFile the files from here on came later. Those of commits have their rows among the writes.
 * @param exceptions by id, the files that are settled to an instant of their own
 * @param source set if the writes are a source's deletes
 */
record WriteWindow(
        TablePaths table,
        List<Part> parts,
        long settledThrough,
        long firstNewFile,
        Map<Long, Long> exceptions,
        @Since(6) @Nullable Source source) {
    static final long NO_WRITE_APPLIES = Long.MAX_VALUE;

    /** @param fileId of its rows if they are new. Otherwise no file that came after the part has a lower id. */
    record Part(long instant, long fileId, boolean newRows) {}

    /**
     * @param scopes of each part
     * @param firstUnprobed the index covers all files below this id
     * @param siftedIds ascending, with their {@code sifted} origins
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Source(List<DeleteScope> scopes, long firstUnprobed, long[] siftedIds, FileOrigins sifted) {}

    @Nullable
    Provenance originOfSifted(long address) {
        return source == null ? null : source.sifted.at(Arrays.binarySearch(source.siftedIds, Address.fileId(address)));
    }

    /** No write from {@code from} up to {@code to} applies to a file with a lower id. */
    long firstFileOf(DigestRows writes, int from, int to) {
        long first = source == null ? 0 : Long.MAX_VALUE;
        for (int write = from; source != null && first > 0 && write < to; write++) {
            first = Math.min(
                    first,
                    source.scopes.get((int) Address.fileId(writes.value(write))).fromFile());
        }
        return first;
    }

    /** Only writes after this instant are looked for in the file. */
    long appliesAfter(long fileId) {
        long usual = fileId < firstNewFile ? settledThrough : NO_WRITE_APPLIES;
        return exceptions.isEmpty() ? usual : exceptions.getOrDefault(fileId, usual);
    }

    /** Whether an old file has missed earlier rounds. */
    boolean catchesUp() {
        return exceptions.entrySet().stream()
                .anyMatch(file -> file.getKey() < firstNewFile && file.getValue() != NO_WRITE_APPLIES);
    }

    Part partOf(long place) {
        return parts.get((int) Address.fileId(place));
    }

    /** Every row that was written before this place, and every copy made by then, has a lower address. */
    long addressOf(long place) {
        Part part = partOf(place);
        return Address.of(part.fileId(), part.newRows() ? Address.position(place) : 0);
    }

    /**
     * The instant of the first of one key's writes, {@code from} up to {@code to}, that supersedes the row, or 0.
     *
     * @param origin that of the row's file, if the table is a followed one
     */
    long deleteOf(long address, @Nullable Provenance origin, DigestRows writes, int from, int to) {
        long after = appliesAfter(Address.fileId(address));
        int first = Search.first(from, to, write -> partOf(writes.value(write)).instant() > after);
        if (source != null) {
            long fileId = Address.fileId(address);
            first = Search.first(first, to, write -> partOf(writes.value(write)).fileId() > fileId);
            while (first < to
                    && !source.scopes
                            .get((int) Address.fileId(writes.value(first)))
                            .reaches(fileId, Objects.requireNonNull(origin))) {
                first++;
            }
        }
        return first == to ? 0 : partOf(writes.value(first)).instant();
    }

    /** Logs the delete of a write's row, if it is new, by the next write of its key. */
    void supersede(long place, long nextPlace, DeleteLogWriter deletes) {
        if (partOf(place).newRows()) {
            deletes.add(addressOf(place), partOf(nextPlace).instant(), KeyDigest.NONE);
        }
    }
}
