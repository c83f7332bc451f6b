package io.tidemark.format.parquet;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * What a file's footer says before any table is known.
 *
 * @param writer the program that wrote it, or empty
 * @param durationUnits by field, what the numbers of a duration count. A column of only nulls has none.
 * @param filled the positions of the fields that may hold a value
 * @param untyped the fields whose type no table has, so that it could keep only their bytes
 * @param partitionedBy the columns that its writer says it put into folders
 * @param rangeIndex a column whose values pandas has kept in a note, and not in the rows
 */
public record FileOutline(
        List<FileField> fields,
        String writer,
        Map<String, String> durationUnits,
        BitSet filled,
        List<String> untyped,
        List<String> partitionedBy,
        @Nullable String rangeIndex) {
    /**
     * A table's column or a field inside it, and the file's field of that name.
     *
     * @param field named by its whole path
     */
    public record Match(Column field, @Nullable FileField stored) {}

    static FileOutline of(List<FileField> fields, FileMetaData metadata) {
        Set<String> filled = metadata.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .map(ColumnChunk::getMeta_data)
                .filter(chunk -> chunk != null && chunk.getPath_in_schemaSize() > 0 && mayHoldValue(chunk))
                .map(chunk -> chunk.getPath_in_schema().get(0).toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        BitSet positions = new BitSet();
        IntStream.range(0, fields.size())
                .filter(i -> filled.contains(lowerName(fields.get(i))))
                .forEach(positions::set);
        Map<String, String> units = new TreeMap<>(ArrowDurations.unitsOf(metadata));
        units.putAll(SparkIntervals.unitsOf(metadata));
        units.putAll(PandasNote.periods(metadata));
        String writer = Objects.requireNonNullElse(metadata.getCreated_by(), "");
        // fastparquet writes no times of day, and gives their type to durations.
        if (writer.startsWith("fastparquet")) {
            units.putAll(TimesOfDay.unitsOf(fields));
            PandasNote.coarseDurations(metadata).forEach(units::replace);
        }
        units.keySet().removeIf(field -> !liesIn(filled.stream(), field));
        return new FileOutline(
                fields,
                writer,
                units,
                positions,
                Stream.concat(
                                metadata.getSchema().stream()
                                        .filter(FileOutline::hasNoTableType)
                                        .map(SchemaElement::getName),
                                ArrowDurations.describe(metadata, field -> isWideInteger(field) ? "" : null)
                                        .keySet()
                                        .stream())
                        .toList(),
                PandasNote.partitions(metadata),
                PandasNote.rangeIndex(metadata).orElse(null));
    }

    static BitSet filledLeaves(FileMetaData metadata) {
        BitSet leaves = new BitSet();
        metadata.getRow_groups().stream()
                .filter(group -> group.getNum_rows() > 0)
                .flatMapToInt(group -> IntStream.range(0, group.getColumnsSize())
                        .filter(leaf ->
                                mayHoldValue(group.getColumns().get(leaf).getMeta_data())))
                .forEach(leaves::set);
        return leaves;
    }

    /** Polars multiplies a chunk's count of nulls by its pages, so that count proves nothing beside a bound. */
    static boolean mayHoldValue(ColumnMetaData chunk) {
        Statistics statistics = chunk.isSetStatistics() ? chunk.getStatistics() : new Statistics();
        return chunk.getNum_values() > 0
                && (statistics.getNull_count() != chunk.getNum_values()
                        || statistics.isSetMin_value()
                        || statistics.isSetMin());
    }

    /** @param field as {@link #durationUnits} names it */
    public boolean mayHoldValuesOf(String field) {
        return liesIn(filledFields().map(FileOutline::lowerName), field);
    }

    public Stream<FileField> filledFields() {
        return filled.stream().mapToObj(fields::get);
    }

    FileOutline withFields(List<FileField> same) {
        return new FileOutline(same, writer, durationUnits, filled, untyped, partitionedBy, rangeIndex);
    }

    private static String lowerName(FileField field) {
        return field.name().toLowerCase(Locale.ROOT);
    }

    private static boolean liesIn(Stream<String> columns, String field) {
        return columns.anyMatch(column -> field.equals(column) || field.startsWith(column + "."));
    }

    public boolean holds(String column) {
        return fields.stream().anyMatch(field -> field.name().equalsIgnoreCase(column));
    }

    /** The column and each field inside it, as far down as the file has them. */
    public Stream<Match> matches(Column column) {
        return matches(column, column.name(), named(fields, column));
    }

    /** The fields that the file lacks inside a column that it has. */
    public Stream<Column> lackingInside(Column column) {
        return matches(column).skip(1).filter(match -> match.stored == null).map(Match::field);
    }

    private static Stream<Match> matches(Column field, String path, @Nullable FileField stored) {
        Stream<Match> own = Stream.of(new Match(new Column(field.id(), path, field.type(), field.required()), stored));
        if (stored == null || stored.shape() == FileField.Shape.FLAT) {
            return own;
        }
        List<Column> inner = Types.children(field.type());
        List<FileField> held = stored.children();
        IntFunction<@Nullable FileField> storedAt = i ->
                field.type() instanceof Type.Struct ? named(held, inner.get(i)) : i < held.size() ? held.get(i) : null;
        return Stream.concat(
                own,
                IntStream.range(0, inner.size())
                        .boxed()
                        .flatMap(i ->
                                matches(inner.get(i), path + "." + inner.get(i).name(), storedAt.apply(i))));
    }

    private static @Nullable FileField named(List<FileField> fields, Column column) {
        return fields.stream()
                .filter(field -> field.name().equalsIgnoreCase(column.name()))
                .findFirst()
                .orElse(null);
    }

    public Optional<String> valuesOutsideItsRows() {
        return Optional.ofNullable(rangeIndex)
                .filter(index -> !holds(index))
                .map(
                        index -> "Its index '" + index
                                + "' is only a range in a note that pandas alone reads, so its values"
                                + " would be lost. Write the file with to_parquet(index=True), or with index=False to leave it out.");
    }

    /** Only a user may decide that such a field is to be bare bytes, which is all that a rewritten file would have. */
    public List<FileField> fieldsForNewTable(String location) {
        valuesOutsideItsRows().ifPresent(problem -> {
            throw ErrorCode.INVALID.error("Cannot make a table from " + location + ". " + problem);
        });
        if (!untyped.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot make a table from " + location + ": '" + untyped.get(0)
                    + "' is an interval, variant, geometry, geography or integer of 128 bits, and tables have no such type."
                    + " Write it as another type. To keep only its bytes, create the table first, with binary in its place (for a"
                    + " variant, struct<metadata:binary,value:binary>).");
        }
        return fields;
    }

    /** Polars stores it as bare bytes, and only Arrow's note calls it a number. */
    private static boolean isWideInteger(Field field) {
        return field.typeType() == org.apache.arrow.flatbuf.Type.Int
                && ((Int) field.type(new Int())).bitWidth() > Long.SIZE;
    }

    private static boolean hasNoTableType(SchemaElement element) {
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        return element.getConverted_type() == ConvertedType.INTERVAL
                || logical.isSetVARIANT()
                || logical.isSetGEOMETRY()
                || logical.isSetGEOGRAPHY();
    }
}
