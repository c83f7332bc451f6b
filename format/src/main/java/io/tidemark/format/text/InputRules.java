package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table asks of its input beyond the columns' types, where a file could mean two things.
 *
 * @param guessed the columns whose type was taken from a file. Nobody has said that 007 is 7 in them, or that a local time is UTC.
 * @param expectedColumns how many of the first columns a file must have, or 0. Later ones were added under running writers.
 * @param spared the ids of columns that a file may lack all the same
 * @param wholeStructs whether the expected columns must have all their nested fields too
 * @param omissions is told what accepted rows leave out
 * @param pathColumns the ids of the columns that the file's path names
 * @param deciding the table's {@link Schema#decidingIds}
 */
public record InputRules(
        String table,
        Set<String> guessed,
        int expectedColumns,
        Set<Integer> spared,
        boolean wholeStructs,
        @Nullable Omissions omissions,
        Set<Integer> pathColumns,
        List<Integer> deciding) {
    public static final InputRules NONE = new InputRules("", Set.of(), 0);

    private static final Pattern PADDED = Pattern.compile("[-+]?0[0-9].*|\\+[0-9]+");
    private static final Pattern LONG_WHOLE_NUMBER = Pattern.compile("-?[0-9]{8,300}(\\.0+)?");
    /** Such numbers are padded only so that they sort, as in {@code month=01} or {@code event_hour=07}. */
    private static final Pattern PART_OF_A_TIME = Pattern.compile("(.*[^a-zA-Z]|.*[a-z](?=[A-Z]))?"
            + "(?i:year|quarter|month|week|day|hour|minute|second|yy|mm|dd|hh|mon|mo|wk|hr|min|doy|m|d|h)"
            + "(?i:_?of_?(year|month|week|day|hour))?(?i:_utc)?");

    public InputRules(String table, Set<String> guessed, int expectedColumns) {
        this(table, guessed, expectedColumns, Set.of(), false, null, Set.of(), List.of());
    }

    public static boolean isPadded(String text) {
        return PADDED.matcher(text).matches();
    }

    public static boolean namesPartOfATime(String column) {
        return PART_OF_A_TIME.matcher(column).matches();
    }

    /** Whether a wrong guess of this type could change a later file's values. */
    public static boolean isRisky(Type type) {
        return isTime(type) || isNumber(type) || Types.children(type).stream().anyMatch(child -> isRisky(child.type()));
    }

    public InputRules allowingMissingColumns() {
        return new InputRules(table, guessed, 0, spared, false, omissions, pathColumns, deciding);
    }

    /** Requires that many of the first columns, with all their fields. */
    public InputRules requiring(int columns) {
        return new InputRules(table, guessed, columns, Set.of(), true, omissions, pathColumns, deciding);
    }

    public InputRules sparing(Set<Integer> columnIds) {
        return new InputRules(
                table, guessed, expectedColumns, columnIds, wholeStructs, omissions, pathColumns, deciding);
    }

    public InputRules reportingTo(Omissions leftOut) {
        return new InputRules(table, guessed, expectedColumns, spared, wholeStructs, leftOut, pathColumns, deciding);
    }

    public InputRules withPathColumns(Set<Integer> columnIds) {
        return new InputRules(table, guessed, expectedColumns, spared, wholeStructs, omissions, columnIds, deciding);
    }

    /** For a part of a table with that schema. Only whole rows need all the columns. */
    public InputRules forPart(Schema schema, PartKind kind) {
        InputRules rules = new InputRules(
                table, guessed, expectedColumns, spared, wholeStructs, omissions, pathColumns, schema.decidingIds());
        return kind == PartKind.ROWS ? rules : rules.allowingMissingColumns();
    }

    public InputRules after(Omissions.Said said) {
        return switch (said) {
            case NOTHING -> this;
            case REFUSE -> requiring(Integer.MAX_VALUE);
            case NULL -> allowingMissingColumns();
        };
    }

    /** Throws {@code invalid} if the column's number would not keep what may be a part of this text. */
    public void checkSpelling(Column column, String text) {
        List<Column.Step> path = column.path();
        checkSpelling(path == null ? column.name() : path.get(0).name(), column, text);
    }

    /** @param field the column itself, or a field inside it */
    void checkSpelling(String column, Column field, String text) {
        if (isNumber(field.type())
                && guessed.contains(column)
                && ((isPadded(text) && !namesPartOfATime(field.name())) || isRounded(field.type(), text))) {
            throw ErrorCode.INVALID.error("'" + Values.abbreviate(text) + "' would lose its "
                    + (isPadded(text) ? "leading " + text.charAt(0) : "last digits")
                    + ", and the type " + Types.name(field.type()) + " of '" + field.name()
                    + "' may be only a guess from a file. If it is a number, " + declaring(column)
                    + ". Otherwise create the table with the column as string.");
        }
    }

    private static boolean isRounded(Type type, String text) {
        if ((type != Type.Primitive.DOUBLE && type != Type.Primitive.FLOAT)
                || !LONG_WHOLE_NUMBER.matcher(text).matches()) {
            return false;
        }
        boolean narrow = type == Type.Primitive.FLOAT;
        double nearest = narrow ? Float.parseFloat(text) : Double.parseDouble(text);
        String shortest = narrow ? Float.toString((float) nearest) : Double.toString(nearest);
        return Double.isInfinite(nearest)
                || Stream.of(new BigDecimal(nearest), new BigDecimal(shortest))
                        .allMatch(kept -> kept.compareTo(new BigDecimal(text)) != 0);
    }

    /** For text, which takes no values from its path. {@code given} takes a column's position. */
    void checkTextColumns(List<Column> columns, IntPredicate given) {
        for (int i = 0; i < columns.size(); i++) {
            if (!given.test(i) && pathColumns.contains(columns.get(i).id())) {
                throw ErrorCode.INVALID.error(
                        "Only its path holds the column '" + columns.get(i).name()
                                + "', which would be null. Put the column into the file, or write the file as Parquet.");
            }
        }
        requireColumns(columns, given);
    }

    /** @param lacking gives the fields inside a column that no row has */
    void requireFields(List<Column> columns, Function<Column, Stream<Column>> lacking) {
        List<Column> missing = columns.stream()
                .limit(wholeStructs ? expectedColumns : 0)
                .flatMap(lacking)
                .toList();
        if (!missing.isEmpty()) {
            throw refuseMissing(table, missing, "so their values would be lost");
        }
    }

    private void requireColumns(List<Column> columns, IntPredicate given) {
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
        if (omissions != null) {
            omissions.addToAllRows(IntStream.range(0, columns.size())
                    .filter(given.negate())
                    .mapToObj(columns::get)
                    .toList());
        }
    }

    public static TidemarkException refuseMissing(String table, List<Column> missing, String danger) {
        return ErrorCode.INVALID.error("The input lacks the columns "
                + missing.stream().map(Column::name).toList()
                + ". A row replaces the whole older row of its key, " + danger
                + ". Add the columns. To keep their values, give `tidemark write` --update, or upload with kind=updates. To make them null, give"
                + " `tidemark write` --missing-columns null, or end an upload's content type with '; missing-columns=null',"
                + " or run `tidemark table input " + table + " --missing-columns null` once for all writers.");
    }

    public void checkParquet(List<Column> columns, FileOutline file) {
        file.valuesOutsideItsRows().ifPresent(problem -> {
            throw ErrorCode.INVALID.error(problem);
        });
        requireColumns(
                columns,
                i -> pathColumns.contains(columns.get(i).id())
                        || file.holds(columns.get(i).name()));
        requireFields(columns, file::lackingInside);
        if (omissions != null) {
            omissions.addToAllRows(columns.stream().flatMap(file::lackingInside).toList());
        }
        List<Column> inDoubt = columns.stream()
                .filter(column -> guessed.contains(column.name()))
                .toList();
        timesAsNumbers(inDoubt, file).ifPresent(column -> {
            throw ErrorCode.INVALID.error("Its timestamps in '" + column.name()
                    + "' would become nanoseconds, and the file that gave the column its type had plain numbers."
                    + " Write them alike. If those count nanoseconds too, " + declaring(column.name()) + ".");
        });
        otherZone(inDoubt, file).ifPresent(column -> {
            throw ErrorCode.INVALID.error("Its timestamps in '" + column.name()
                    + "' differ in having a zone from"
                    + " those of the file that gave the column its type, " + Types.name(column.type())
                    + ". Write them alike. If the times with no zone are UTC, " + declaring(column.name()) + ".");
        });
    }

    /** A column whose timestamps have a zone in the table and none in the file, or the other way round. */
    public static Optional<Column> otherZone(List<Column> columns, FileOutline file) {
        return firstWith(columns, file, (type, stored) -> isTime(type) && isTime(stored) && stored != type);
    }

    /** A column that has numbers in the table and timestamps in the file. */
    public static Optional<Column> timesAsNumbers(List<Column> columns, FileOutline file) {
        return firstWith(columns, file, (type, stored) -> type == Type.Primitive.LONG && isTime(stored));
    }

    private static Optional<Column> firstWith(List<Column> columns, FileOutline file, BiPredicate<Type, Type> misfit) {
        return columns.stream()
                .filter(column -> file.matches(column)
                                .anyMatch(match -> match.stored() != null
                                        && misfit.test(
                                                match.field().type(),
                                                match.stored()
                                                        .firstLeaf()
                                                        .meaning()
                                                        .type()))
                        && file.mayHoldValuesOf(column.name().toLowerCase(Locale.ROOT)))
                .findFirst();
    }

    private String declaring(String column) {
        return "say so once with `tidemark table input " + table + " --declare " + column + "`";
    }

    public static boolean isTime(Type type) {
        return type == Type.Primitive.TIMESTAMP || type == Type.Primitive.TIMESTAMPTZ;
    }

    public static boolean isNumber(Type type) {
        return type == Type.Primitive.LONG
                || type == Type.Primitive.INT
                || type == Type.Primitive.DOUBLE
                || type == Type.Primitive.FLOAT
                || type instanceof Type.Decimal;
    }
}
