package io.tidemark.format.part;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The object beside a part's data file, with the part's record keys and its entries for each index. One object costs
 * one put, however many indexes there are.
 *
 * <pre>
 * sidecar = envelope("TMPT", 2, rows:i32 dataSize:i64 footerChecksum:i32 count:i32 section* unsorted:i64*)
 * section = id:i64 length:i32 bytes
 * </pre>
 *
 * Integers are little-endian. The section with id {@link #KEYS} is a key set; any other is a shard of an index; see
 * {@link #sectionOf}. Sections carry their own checksums, because they are later read alone. Version 1 has nothing unsorted.
 *
 * @param dataSize 0 with no data file
 * @param unsorted the sections whose entries are in row order. One with no section uses the key set's hashes.
 */
record Sidecar(int rows, long dataSize, int footerChecksum, Map<Long, byte[]> sections, Set<Long> unsorted) {
    static final long KEYS = -1;

    /** In place of {@link #KEYS}, so that a server which does not know it refuses the part. */
    static final long DIGESTED_KEYS = Long.MAX_VALUE - 1;

    /** The same for a part of updates, which such a server would take for whole rows. */
    static final long KEYS_OF_UPDATES = Long.MAX_VALUE - 3;

    private static final Envelope VERSION_1 = new Envelope("TMPT", 1);
    private static final Envelope VERSION_2 = new Envelope("TMPT", 2);
    private static final int HEADER_BYTES = 20;
    private static final int SECTION_HEADER_BYTES = 12;

    /** A writer that predates covering indexes, or paths and functions, sees a plain index, and its entries must not be used. */
    static long sectionOf(IndexSpec index) {
        if (!index.terms().plain() || !IndexTerms.of(index.carried()).plain()) {
            return Long.MIN_VALUE + index.id();
        }
        return index.covering() ? KEYS - index.id() : index.id();
    }

    long keysId() {
        return sections.containsKey(DIGESTED_KEYS)
                ? DIGESTED_KEYS
                : sections.containsKey(KEYS_OF_UPDATES) ? KEYS_OF_UPDATES : KEYS;
    }

    Sidecar beside(ParquetSource data) {
        return new Sidecar(rows, data.size(), data.footerChecksum(), sections, unsorted);
    }

    Sidecar with(long id, byte[] section) {
        Map<Long, byte[]> all = new LinkedHashMap<>(sections);
        all.put(id, section);
        return new Sidecar(rows, dataSize, footerChecksum, all, unsorted);
    }

    byte[] encode() {
        int length = HEADER_BYTES + Long.BYTES * unsorted.size();
        for (byte[] section : sections.values()) {
            length = Math.addExact(length, SECTION_HEADER_BYTES + section.length);
        }
        return (unsorted.isEmpty() ? VERSION_1 : VERSION_2).seal(length, body -> {
            body.putInt(rows).putLong(dataSize).putInt(footerChecksum).putInt(sections.size());
            sections.forEach(
                    (id, bytes) -> body.putLong(id).putInt(bytes.length).put(bytes));
            unsorted.forEach(body::putLong);
        });
    }

    static Sidecar decode(byte[] stored, String location) {
        ByteBuffer body = Envelope.versionOf(stored, VERSION_1, VERSION_2).open(stored, location);
        require(body.remaining() >= HEADER_BYTES, location);
        Sidecar sidecar =
                new Sidecar(body.getInt(), body.getLong(), body.getInt(), new LinkedHashMap<>(), new TreeSet<>());
        for (int count = body.getInt(); count > 0; count--) {
            require(body.remaining() >= SECTION_HEADER_BYTES, location);
            long id = body.getLong();
            int length = body.getInt();
            require(length >= 0 && length <= body.remaining() && !sidecar.sections.containsKey(id), location);
            byte[] bytes = new byte[length];
            body.get(bytes);
            sidecar.sections.put(id, bytes);
        }
        while (body.remaining() >= Long.BYTES) {
            sidecar.unsorted.add(body.getLong());
        }
        require(sidecar.rows >= 0 && !body.hasRemaining(), location);
        return sidecar;
    }

    /** Where each section lies, by id, when this is stored at {@code location}. */
    Map<Long, Slice> slices(String location) {
        Map<Long, Slice> slices = new LinkedHashMap<>();
        long offset = Envelope.HEADER_BYTES + HEADER_BYTES;
        for (Map.Entry<Long, byte[]> section : sections.entrySet()) {
            offset += SECTION_HEADER_BYTES;
            slices.put(section.getKey(), new Slice(location, offset, section.getValue().length));
            offset += section.getValue().length;
        }
        return slices;
    }

    private static void require(boolean holds, String location) {
        if (!holds) {
            throw new DamagedObjectException(location, "its sections do not fit its length");
        }
    }
}
