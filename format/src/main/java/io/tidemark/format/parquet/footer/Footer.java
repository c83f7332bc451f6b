package io.tidemark.format.parquet.footer;

import io.tidemark.core.DamagedObjectException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * What reading needs from a file's metadata, checked, and small enough to cache.
 *
 * @param safeFrom by leaf, the earliest time that a column in the {@link LegacyCalendar} has in common with ours
 * @param zoneOfSpark see {@link LegacyCalendar#zoneOfSpark}
 * @param geoNote GeoParquet's description of the columns that hold geometries
 */
public record Footer(
        FileSchema schema,
        List<Group> groups,
        int rows,
        Map<Integer, Instant> safeFrom,
        @Nullable String zoneOfSpark,
        @Nullable String geoNote) {
    public static final String GEO_NOTE = "geo";

    private static final int BYTES_OF_ANY = 400;
    private static final int BYTES_PER_LEAF = 400;
    private static final int BYTES_PER_CHUNK = 88;

    public static Footer of(Trailer trailer, FileMetaData metadata) {
        try {
            FileSchema schema = new FileSchema(metadata.getSchema());
            List<Group> groups = new ArrayList<>();
            int rows = 0;
            for (RowGroup group : metadata.getRow_groups()) {
                if (group.getNum_rows() < 0 || group.getNum_rows() > Integer.MAX_VALUE - rows) {
                    throw new IllegalArgumentException("it must have at most " + Integer.MAX_VALUE + " rows");
                }
                if (group.getNum_rows() > 0) {
                    groups.add(group(group, rows, schema.leaves(), trailer.start()));
                    rows += (int) group.getNum_rows();
                }
            }
            // Early versions of parquet-rs left the total at 0.
            if (metadata.getNum_rows() != rows && metadata.getNum_rows() != 0) {
                throw new IllegalArgumentException("its row groups do not add up to its row count");
            }
            LegacyCalendar calendar = new LegacyCalendar(metadata);
            return new Footer(
                    schema,
                    groups,
                    rows,
                    calendar.safeFrom(schema.leaves()),
                    calendar.zoneOfSpark(),
                    noteOf(metadata, GEO_NOTE).orElse(null));
        } catch (RuntimeException e) {
            throw new DamagedObjectException(
                    trailer.location(), "its Parquet footer is unusable: " + e.getMessage(), e);
        }
    }

    /** Metadata that gives this footer again, but for its geo note. It has none of the file's values. */
    public FileMetaData essenceOf(FileMetaData whole) {
        List<RowGroup> kept = groups.stream()
                .map(group ->
                        new RowGroup(group.chunks().stream().map(Chunk::essence).toList(), 0, group.rows()))
                .toList();
        return new FileMetaData(whole.getVersion(), whole.getSchema(), rows, kept)
                .setCreated_by(whole.getCreated_by())
                .setKey_value_metadata(LegacyCalendar.notesIn(whole));
    }

    public long sizeInBytes() {
        return BYTES_OF_ANY
                + schema.leaves().size() * (BYTES_PER_LEAF + (long) groups.size() * BYTES_PER_CHUNK)
                + (geoNote == null ? 0 : geoNote.length());
    }

    public static Optional<String> noteOf(FileMetaData metadata, String name) {
        return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of()).stream()
                .filter(note -> note.getKey().equals(name) && note.isSetValue())
                .map(KeyValue::getValue)
                .findFirst();
    }

    private static Group group(RowGroup group, int firstRow, List<Leaf> leaves, long dataEnd) {
        if (group.getColumnsSize() != leaves.size()) {
            throw new IllegalArgumentException("a row group has other columns than the schema");
        }
        int rows = (int) group.getNum_rows();
        return new Group(
                firstRow,
                rows,
                leaves.stream()
                        .map(leaf -> Chunk.of(group.getColumns().get(leaf.index()), leaf, rows, dataEnd))
                        .toList());
    }
}
