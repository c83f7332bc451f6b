package io.tidemark.format.parquet.footer;

import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.Type;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Hive, Spark 2, and later Sparks in legacy mode count early days in the Julian calendar, and early times with Java's old
 * zone offsets. Parquet's readers take the same numbers for other days.
 */
public final class LegacyCalendar {
    /** Where fastparquet writes no nulls, the one time before this stands for a missing one. */
    public static final Instant AFTER_NAT = Micros.toInstant(Long.MIN_VALUE + 1);

    public static final Instant FIRST_GREGORIAN_DAY = Instant.parse("1582-10-15T00:00:00Z");
    public static final Instant ZONE_RULES_AGREE = Instant.parse("1900-01-01T00:00:00Z");
    private static final String SPARK = "org.apache.spark.";
    private static final String HIVE_PROLEPTIC = "writer.date.proleptic";
    private static final int LONGEST_TELLING_NOTE = 128;
    private static final Pattern RELEASE = Pattern.compile("([0-9]{1,4})\\.([0-9]{1,4})");
    private static final Set<String> UTC = Set.of("UTC", "Etc/UTC", "GMT", "Z");

    private final Map<String, String> notes = new HashMap<>();
    private final boolean legacyHive;
    private final boolean byFastparquet;

    LegacyCalendar(FileMetaData metadata) {
        for (KeyValue note : Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
            notes.put(note.getKey(), Objects.requireNonNullElse(note.getValue(), ""));
        }
        byFastparquet = String.valueOf(metadata.getCreated_by()).startsWith("fastparquet");
        // Hive left no note before it had a choice, and then shows only by the name of its schema.
        legacyHive = notes.containsKey(HIVE_PROLEPTIC)
                ? "false".equals(notes.get(HIVE_PROLEPTIC))
                : "hive_schema".equals(metadata.getSchema().get(0).getName()) && isByParquetJava(metadata);
    }

    /** The notes that it goes by. Of a long one it needs only the name. */
    static List<KeyValue> notesIn(FileMetaData metadata) {
        return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of()).stream()
                .filter(note -> note.getKey().startsWith(SPARK) || note.getKey().startsWith("writer."))
                .map(note -> note.isSetValue() && note.getValue().length() > LONGEST_TELLING_NOTE
                        ? new KeyValue(note.getKey())
                        : note)
                .toList();
    }

    public static boolean isBySpark(FileMetaData metadata) {
        return notesIn(metadata).stream().anyMatch(note -> note.getKey().startsWith(SPARK));
    }

    private static boolean isByParquetJava(FileMetaData metadata) {
        return !metadata.isSetCreated_by() || metadata.getCreated_by().startsWith("parquet-mr");
    }

    /** Null unless Spark shifts this file's early times back whatever its settings. Empty if the file does not name its zone. */
    @Nullable
    String zoneOfSpark() {
        return notes.containsKey(SPARK + "version") ? notes.getOrDefault(SPARK + "timeZone", "") : null;
    }

    Map<Integer, Instant> safeFrom(List<Leaf> leaves) {
        Map<Integer, Instant> times = new HashMap<>();
        for (Leaf leaf : leaves) {
            Instant time = mayHoldNaT(leaf) ? AFTER_NAT : safeFrom(leaf.meaning());
            if (time != null) {
                times.put(leaf.index(), time);
            }
        }
        return Map.copyOf(times);
    }

    private boolean mayHoldNaT(Leaf leaf) {
        return byFastparquet
                && leaf.maxDefinition() == 0
                && Set.of(Kind.MILLIS, Kind.MICROS, Kind.NANOS, Kind.TIME_MICROS)
                        .contains(leaf.meaning().kind());
    }

    /** The earliest time that means the same to everyone, or null if all of the column's do. */
    private @Nullable Instant safeFrom(Meaning meaning) {
        boolean date = meaning.kind() == Kind.DATE;
        // Spark has never shifted its timestamps with no zone.
        if (!date && meaning.type() != Type.Primitive.TIMESTAMPTZ) {
            return null;
        }
        boolean int96 = meaning.kind() == Kind.INT96;
        boolean bySpark = int96
                ? notes.containsKey(SPARK + "legacyINT96") || isSparkBefore(3, 1)
                : notes.containsKey(SPARK + "legacyDateTime") || isSparkBefore(3, 0);
        boolean byHive = legacyHive && (date || int96);
        if (!bySpark && !byHive) {
            return null;
        }
        String zone = notes.getOrDefault(bySpark ? SPARK + "timeZone" : "writer.time.zone", "");
        return date || UTC.contains(zone) ? FIRST_GREGORIAN_DAY : ZONE_RULES_AGREE;
    }

    private boolean isSparkBefore(int... release) {
        Matcher version = RELEASE.matcher(notes.getOrDefault(SPARK + "version", ""));
        if (!version.lookingAt()) {
            // The earliest releases left only their schema.
            return notes.containsKey(SPARK + "sql.parquet.row.metadata");
        }
        int[] writer = {Integer.parseInt(version.group(1)), Integer.parseInt(version.group(2))};
        return Arrays.compare(writer, release) < 0;
    }
}
