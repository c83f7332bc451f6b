package io.tidemark.format.parquet;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.LegacyCalendar;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.read.ChunkValues;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.parquet.value.LegacyTimes;
import io.tidemark.format.parquet.value.OtherNumbers;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file with a value that its table cannot hold, or that its writer meant otherwise. Statistics settle that for
 * most columns. The others are read, or left to whoever reads them. Statistics never decide which rows a query reads.
 */
final class ValueCheck {
    /** Which pages the check may read. */
    enum Reach {
        NONE,
        /** Those that the statistics leave in doubt. */
        DOUBTFUL,
        /** The same, but times count as Iceberg's readers take them. */
        DOUBTFUL_TO_OTHERS,
        ALL
    }

    /**
     * @param quirk the {@link Quirks quirk} that only the values show, if there is one
     * @param deferred some pages were in doubt, and were not read
     */
    record Verdict(@Nullable String quirk, boolean deferred) {
        static final Verdict SOUND = new Verdict(null, false);
    }

    private static final Instant FIRST_IN_NANOSECONDS = Instant.EPOCH.plusNanos(Long.MIN_VALUE);
    private static final Instant LAST_IN_NANOSECONDS = Instant.EPOCH.plusNanos(Long.MAX_VALUE);
    private static final long FIRST_ORDINARY_DAY = LocalDate.of(1900, 1, 1).getLong(JulianFields.JULIAN_DAY);
    private static final long LAST_ORDINARY_DAY = LocalDate.of(2262, 1, 1).getLong(JulianFields.JULIAN_DAY);
    private static final long NANOS_PER_DAY = Duration.ofDays(1).toNanos();
    private static final Set<Encoding> DICTIONARIES = Set.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);
    private static final String HAS_NULLS = "has nulls, but the table requires a value";

    private final StoredFile file;
    private final Scheduler scheduler;
    private final Reach reach;

    private final boolean byFastparquet;
    private final Footer footer;
    private final List<RowGroup> groups;
    private final Set<String> hidingNaN = new TreeSet<>();
    private final Set<String> falselyBounded = new TreeSet<>();
    private @Nullable String quirk;
    private boolean cutsTimes;
    private boolean deferred;

    ValueCheck(StoredFile file, Footer footer, FileMetaData metadata, Scheduler scheduler, Reach reach) {
        this.file = file;
        this.scheduler = scheduler;
        this.reach = reach;
        this.footer = footer;
        this.byFastparquet = isByFastparquet(metadata);
        this.groups = metadata.getRow_groups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .toList();
    }

    /** With each column optional and at its own type. Null if that finds anything, which a table may see otherwise. */
    @Nullable
    Verdict asStored() {
        try {
            Verdict verdict = run(
                    footer.schema().leaves().stream()
                            .map(leaf -> new Projection.Source(
                                    leaf,
                                    new Column(0, leaf.name(), leaf.meaning().type(), false),
                                    false,
                                    List.of()))
                            .toList(),
                    List.of());
            return verdict.quirk() == null ? verdict : null;
        } catch (DamagedObjectException unfit) {
            return null;
        }
    }

    static boolean isByFastparquet(FileMetaData metadata) {
        return String.valueOf(metadata.getCreated_by()).startsWith("fastparquet");
    }

    boolean foundFalseBounds() {
        return !falselyBounded.isEmpty();
    }

    BitSet leavesWithNoNulls() {
        BitSet leaves = new BitSet();
        for (Leaf leaf : footer.schema().leaves()) {
            leaves.set(
                    leaf.index(),
                    groups.stream()
                            .allMatch(group -> rulesOutNulls(
                                    group.getColumns().get(leaf.index()).getMeta_data())));
        }
        return leaves;
    }

    private static boolean rulesOutNulls(ColumnMetaData chunk) {
        return chunk.isSetStatistics()
                && chunk.getStatistics().isSetNull_count()
                && chunk.getStatistics().getNull_count() == 0;
    }

    /** Whether only its values let the column fit, so that they are read at any reach. */
    static boolean fitsByValues(Projection.Source source, List<Integer> deciding) {
        Column column = source.column();
        return column != null
                && (OtherNumbers.of(source.leaf(), column.type()) != null
                        || (deciding.contains(column.id()) && Conversions.cuts(source.leaf(), column.type())));
    }

    /** Whether the file has a value in that field. Pages are read at any reach, if no bound shows one. */
    boolean findsValueIn(String field) {
        for (Leaf leaf : footer.schema().leaves()) {
            for (int i = 0; i < groups.size() && leaf.path().get(0).equals(field); i++) {
                if (hasValue(
                        footer.groups().get(i).chunks().get(leaf.index()),
                        groups.get(i).getColumns().get(leaf.index()).getMeta_data())) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasValue(Chunk chunk, ColumnMetaData stored) {
        if (!FileOutline.mayHoldValue(stored)) {
            return false;
        }
        boolean[] found = {stored.isSetStatistics() && stored.getStatistics().isSetMin_value()};
        if (!found[0]) {
            read(chunk, stored, (bytes, start, length) -> found[0] = true);
        }
        return found[0];
    }

    /** @param deciding the table's {@link Schema#decidingIds}, whose times must not be cut */
    Verdict run(List<Projection.Source> sources, List<Integer> deciding) {
        for (Projection.Source source : sources) {
            int leaf = source.leaf().index();
            for (int i = 0; i < groups.size(); i++) {
                chunk(
                        footer.groups().get(i).chunks().get(leaf),
                        groups.get(i).getColumns().get(leaf).getMeta_data(),
                        source,
                        fitsByValues(source, deciding));
            }
        }
        if (quirk == null && !falselyBounded.isEmpty()) {
            falselyBounded.addAll(hidingNaN);
            quirk = "the statistics of '" + String.join("', '", falselyBounded) + "' leave values out";
        }
        if (quirk == null && !hidingNaN.isEmpty()) {
            quirk = "the statistics of '" + String.join("', '", hidingNaN) + "' hide a NaN";
        }
        return new Verdict(quirk == null && cutsTimes ? Binding.CUT_TIMES : quirk, deferred);
    }

    private void chunk(Chunk chunk, ColumnMetaData stored, Projection.Source source, boolean byValues) {
        Column column = source.column();
        Statistics statistics = Objects.requireNonNullElseGet(stored.getStatistics(), Statistics::new);
        // A count of nulls does not say at which depth they are, and writers differ in those that they count.
        boolean levelsMatter = !source.nullLevels().isEmpty() && !(source.neverNull() && rulesOutNulls(stored));
        ChunkValues.Visitor check = column == null ? null : checkBounds(chunk, stored, statistics, source, byValues);
        if (check == null && !levelsMatter) {
            if (reach == Reach.ALL) {
                readIfThereIsRoom(chunk, stored);
            }
            return;
        }
        ChunkValues.Visitor visitor = check == null ? (bytes, start, length) -> {} : check;
        BitSet levels = byValues ? read(chunk, stored, visitor) : visit(chunk, stored, visitor);
        if (source.nullLevels().stream().anyMatch(levels::get)) {
            throw refuse(chunk.leaf(), HAS_NULLS);
        }
    }

    /** A page that is too large to check is not broken, and the file's other columns can be read. */
    private void readIfThereIsRoom(Chunk chunk, ColumnMetaData stored) {
        try {
            visit(chunk, stored, (bytes, start, length) -> {});
        } catch (TidemarkException e) {
            if (!(e instanceof NoRoomException) && e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
        }
    }

    private BitSet visit(Chunk chunk, ColumnMetaData stored, ChunkValues.Visitor visitor) {
        if (reach == Reach.NONE) {
            deferred = true;
            return new BitSet();
        }
        return read(chunk, stored, visitor);
    }

    private BitSet read(Chunk chunk, ColumnMetaData stored, ChunkValues.Visitor visitor) {
        return ChunkTurn.visit(file, chunk, stored.getTotal_uncompressed_size(), scheduler, visitor);
    }

    /** Returns the check that each value must pass, or null if the statistics settle it. */
    private ChunkValues.@Nullable Visitor checkBounds(
            Chunk chunk, ColumnMetaData stored, Statistics statistics, Projection.Source source, boolean byValues) {
        Column column = Objects.requireNonNull(source.column());
        boolean blank = source.leaf().meaning().kind() == Kind.ALWAYS_NULL;
        Type type = column.type();
        Leaf leaf = chunk.leaf();
        Kind kind = leaf.meaning().kind();
        if (source.neverNull() && (statistics.getNull_count() > 0 || kind == Kind.ALWAYS_NULL)) {
            throw refuse(leaf, HAS_NULLS);
        }
        if (!FileOutline.mayHoldValue(stored) || blank) {
            return null;
        }
        Instant safeFrom = footer.safeFrom().get(leaf.index());
        Conversion otherNumbers = OtherNumbers.of(leaf, type);
        boolean boundsMatter = otherNumbers != null
                || Conversions.narrows(leaf, type)
                || kind == Kind.MILLIS
                || kind == Kind.DECIMAL
                || safeFrom != null;
        boolean bounded = isWhole(statistics.getMin_value(), leaf) && isWhole(statistics.getMax_value(), leaf);
        boolean mustRead =
                (boundsMatter && !bounded) || anyValueCanFail(kind, type) || LegacyCalendar.AFTER_NAT.equals(safeFrom);
        if (bounded && (kind == Kind.FLOAT || kind == Kind.DOUBLE)) {
            findHiddenNaN(chunk, stored, statistics, column.name());
        }
        if (byFastparquet
                && kind != Kind.INT96
                && stored.getEncodings().stream().anyMatch(DICTIONARIES::contains)) {
            findFalseBounds(chunk, stored, statistics, column);
        }
        if (!mustRead && !boundsMatter) {
            return null;
        }
        Conversion plain = otherNumbers != null ? otherNumbers : Objects.requireNonNull(Conversions.of(leaf, type));
        Conversion conversion = Conversions.guarded(
                byValues ? Conversions.uncut(plain, leaf, type) : plain, safeFrom, reach != Reach.DOUBTFUL_TO_OTHERS);
        ChunkValues.Visitor check = (bytes, start, length) -> {
            if (kind == Kind.INT96 && isOrdinaryInt96(bytes, start)) {
                return;
            }
            Object value = convert(leaf, type, conversion, bytes, start, length);
            if (kind == Kind.INT96) {
                noteOverflow(leaf, LegacyTimes.instantOf(value));
                cutsTimes |= Conversions.cuts(leaf, type) && LittleEndian.getLong(bytes, start) % 1000 != 0;
            }
        };
        // Writers order INT96 bounds by their bytes, and may cut those of text in a character.
        if (bounded && kind != Kind.INT96 && type != Type.Primitive.STRING) {
            List.of(statistics.getMin_value(), statistics.getMax_value())
                    .forEach(bound -> check.visit(bound, 0, bound.length));
        }
        return mustRead ? check : null;
    }

    /** Bounds leave NaN out, and where they are equal Arrow takes every value for that one. */
    private void findHiddenNaN(Chunk chunk, ColumnMetaData stored, Statistics statistics, String name) {
        Conversion conversion = Objects.requireNonNull(Conversions.of(chunk.leaf(), Type.Primitive.DOUBLE));
        int width = chunk.leaf().width();
        double least = (Double) conversion.value(statistics.getMin_value(), 0, width);
        if (!hidingNaN.contains(name) && least == (Double) conversion.value(statistics.getMax_value(), 0, width)) {
            visit(chunk, stored, (bytes, start, length) -> {
                if (((Double) conversion.value(bytes, start, length)).isNaN()) {
                    hidingNaN.add(name);
                }
            });
        }
    }

    /** fastparquet takes a categorical column's bounds in the order of its categories, and other readers skip rows by them. */
    private void findFalseBounds(Chunk chunk, ColumnMetaData stored, Statistics statistics, Column column) {
        Leaf leaf = chunk.leaf();
        Column asStored = new Column(0, leaf.name(), leaf.meaning().type(), false);
        byte[] least = FileBounds.keyOf(
                leaf, asStored, statistics.isSetMin_value() ? statistics.getMin_value() : statistics.getMin());
        byte[] greatest = FileBounds.keyOf(
                leaf, asStored, statistics.isSetMax_value() ? statistics.getMax_value() : statistics.getMax());
        if (quirk != null || least == null || greatest == null) {
            return;
        }
        visit(chunk, stored, (bytes, start, length) -> {
            byte[] key = FileBounds.keyOf(leaf, asStored, Arrays.copyOfRange(bytes, start, start + length));
            if (key != null && (Arrays.compareUnsigned(key, least) < 0 || Arrays.compareUnsigned(key, greatest) > 0)) {
                falselyBounded.add(column.name());
            }
        });
    }

    /** Spares nearly every value its conversion: whole microseconds of these years pass each check. */
    private static boolean isOrdinaryInt96(byte[] bytes, int start) {
        long nanos = LittleEndian.getLong(bytes, start);
        int day = LittleEndian.getInt(bytes, start + Long.BYTES);
        return day >= FIRST_ORDINARY_DAY
                && day <= LAST_ORDINARY_DAY
                && nanos >= 0
                && nanos < NANOS_PER_DAY
                && nanos % 1000 == 0;
    }

    /** Whether a value may not fit although the least and the greatest do. */
    private boolean anyValueCanFail(Kind kind, Type type) {
        return switch (kind) {
            case INT96, TIME_NANOS -> true;
            case NANOS -> type != Type.Primitive.LONG;
            case DOUBLE -> type != Type.Primitive.DOUBLE;
            default -> false;
        };
    }

    private Object convert(Leaf leaf, Type type, Conversion conversion, byte[] bytes, int start, int length) {
        try {
            return conversion.value(bytes, start, length);
        } catch (RuntimeException e) {
            throw refuse(leaf, "has a value that does not fit " + Types.name(type) + ": " + e.getMessage());
        }
    }

    private void noteOverflow(Leaf leaf, Instant time) {
        // Arrow reads INT96 as nanoseconds, and lets them overflow.
        if (quirk == null && (time.isBefore(FIRST_IN_NANOSECONDS) || time.isAfter(LAST_IN_NANOSECONDS))) {
            quirk = "'" + leaf.name() + "' has an INT96 time outside the years 1677 to 2262";
        }
    }

    private static boolean isWhole(byte @Nullable [] bound, Leaf leaf) {
        return bound != null && (leaf.width() == 0 ? bound.length > 0 : bound.length == leaf.width());
    }

    private DamagedObjectException refuse(Leaf leaf, String problem) {
        return new DamagedObjectException(file.location(), "column '" + leaf.name() + "' " + problem);
    }
}
