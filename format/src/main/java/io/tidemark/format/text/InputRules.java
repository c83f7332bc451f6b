package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Meaning;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What a table asks of its input beyond the columns' types, where a file could mean two things.
 *
 * @param guessed the columns whose type was taken from a file. Nobody has said that 007 is 7 in them, or that a local time is UTC.
 * @param expectedColumns how many of the first columns a file must have, or 0. Later ones were added under running writers.
 * @param spared the ids of columns that a file may lack all the same
 * @param onLeftOut is told each column that an accepted file lacks
 */
public record InputRules(
        String table, Set<String> guessed, int expectedColumns, Set<Integer> spared, Consumer<Column> onLeftOut) {
    public static final InputRules NONE = new InputRules("", Set.of(), 0);

    private static final Pattern PADDED = Pattern.compile("[-+]?0[0-9].*|\\+[0-9]+");
    private static final Pattern LONG_WHOLE_NUMBER = Pattern.compile("-?[0-9]{16,300}");
    /** Such numbers are padded only so that they sort, as in {@code month=01} or {@code event_hour=07}. */
    private static final Pattern PART_OF_A_TIME = Pattern.compile("(.*[^a-zA-Z]|.*[a-z](?=[A-Z]))?"
            + "(?i:year|quarter|month|week|day|hour|minute|second|yy|mm|dd|hh|mon|mo|wk|hr|min|doy|m|d|h)"
            + "(?i:_?of_?(year|month|week|day|hour))?(?i:_utc)?");

    public InputRules(String table, Set<String> guessed, int expectedColumns) {
        this(table, guessed, expectedColumns, Set.of(), column -> {});
    }

    public static boolean isPadded(String text) {
        return PADDED.matcher(text).matches();
    }

    public static boolean namesPartOfATime(String column) {
        return PART_OF_A_TIME.matcher(column).matches();
    }

    /** Whether a wrong guess of this type could change a later file's values. Parquet tells numbers from text by itself. */
    public static boolean isRisky(Type type, boolean fromText) {
        return isTime(type)
                || (fromText && isNumber(type))
                || (type.nested() && Types.children(type).stream().anyMatch(child -> isRisky(child.type(), false)));
    }

    public InputRules allowingMissingColumns() {
        return new InputRules(table, guessed, 0);
    }

    public InputRules sparing(Set<Integer> columnIds) {
        return new InputRules(table, guessed, expectedColumns, columnIds, onLeftOut);
    }

    public InputRules reporting(Consumer<Column> leftOut) {
        return new InputRules(table, guessed, expectedColumns, spared, leftOut);
    }

    /** Throws {@code invalid} if the column's number would not keep what may be a part of this text. */
    public void checkSpelling(Column column, String text) {
        if (guessed.contains(column.name())
                && isNumber(column.type())
                && ((isPadded(text) && !namesPartOfATime(column.name())) || isRounded(column.type(), text))) {
            throw ErrorCode.INVALID.error("'" + Values.abbreviate(text) + "' would lose its "
                    + (isPadded(text) ? "leading " + text.charAt(0) : "last digits")
                    + ", and the type " + Types.name(column.type()) + " of '" + column.name()
                    + "' may be only a guess from a file. If it is a number, " + declaring(column)
                    + ". Otherwise create the table with the column as string.");
        }
    }

    private static boolean isRounded(Type type, String text) {
        return type == Type.Primitive.DOUBLE
                && LONG_WHOLE_NUMBER.matcher(text).matches()
                && BigDecimal.valueOf(Double.parseDouble(text)).compareTo(new BigDecimal(text)) != 0;
    }

    /** @param given takes a column's position */
    public void requireColumns(List<Column> columns, IntPredicate given) {
        int throughLastGiven =
                IntStream.range(0, columns.size()).filter(given).max().orElse(0);
        int required = expectedColumns == 0 ? 0 : Math.max(expectedColumns, throughLastGiven);
        List<Column> missing = IntStream.range(0, Math.min(columns.size(), required))
                .filter(i -> !given.test(i) && !spared.contains(columns.get(i).id()))
                .mapToObj(columns::get)
                .toList();
        if (!missing.isEmpty()) {
            throw refuseMissing(table, missing, "so their values would be lost");
        }
        IntStream.range(0, columns.size())
                .filter(given.negate())
                .mapToObj(columns::get)
                .filter(column -> !spared.contains(column.id()))
                .forEach(onLeftOut);
    }

    public static TidemarkException refuseMissing(String table, List<Column> missing, String danger) {
        return ErrorCode.INVALID.error("The input lacks the columns "
                + missing.stream().map(Column::name).toList()
                + ". A row replaces the whole older row of its key, " + danger
                + ". Add the columns. To make them null, give"
                + " `tidemark write` --missing-columns null, or end an upload's content type with '; missing-columns=null',"
                + " or run `tidemark table input " + table + " --missing-columns null` once for all writers.");
    }

    /** @param inPath the ids of the columns that the file's path gives */
    public void checkParquet(List<Column> columns, FileOutline file, Set<Integer> inPath) {
        requireColumns(
                columns,
                i -> inPath.contains(columns.get(i).id())
                        || file.holds(columns.get(i).name()));
        otherZone(
                        columns.stream()
                                .filter(column -> guessed.contains(column.name()))
                                .toList(),
                        file)
                .ifPresent(column -> {
                    throw ErrorCode.INVALID.error("Its timestamps in '" + column.name()
                            + "' differ in having a zone from"
                            + " those of the file that gave the column its type, " + Types.name(column.type())
                            + ". Write them alike. If the times with no zone are UTC, " + declaring(column) + ".");
                });
    }

    /** A column whose timestamps have a zone in the table and none in the file, or the other way round. */
    public static Optional<Column> otherZone(List<Column> columns, FileOutline file) {
        return columns.stream()
                .filter(column -> differsInZone(column, file.fields())
                        && file.mayHoldValuesOf(column.name().toLowerCase(Locale.ROOT)))
                .findFirst();
    }

    private static boolean differsInZone(Column column, List<FileField> fields) {
        return fields.stream()
                .anyMatch(field -> field.name().equalsIgnoreCase(column.name()) && differsInZone(column.type(), field));
    }

    private static boolean differsInZone(Type type, FileField field) {
        if (!type.nested()) {
            Meaning stored = field.firstLeaf().meaning();
            return isTime(type) && isTime(stored.type()) && stored.type() != type;
        }
        List<Column> inner = Types.children(type);
        if (type instanceof Type.Struct) {
            return inner.stream().anyMatch(child -> differsInZone(child, field.children()));
        }
        return IntStream.range(0, Math.min(inner.size(), field.children().size()))
                .anyMatch(
                        i -> differsInZone(inner.get(i).type(), field.children().get(i)));
    }

    private String declaring(Column column) {
        return "say so once with `tidemark table input " + table + " --declare " + column.name() + "`";
    }

    public static boolean isTime(Type type) {
        return type == Type.Primitive.TIMESTAMP || type == Type.Primitive.TIMESTAMPTZ;
    }

    public static boolean isNumber(Type type) {
        return type == Type.Primitive.LONG || type == Type.Primitive.DOUBLE || type instanceof Type.Decimal;
    }
}
