package io.tidemark.format.parquet.read;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.FileField.Shape;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.parquet.value.OtherNumbers;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.format.schema.Variants;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Some columns of a table, matched to the fields of one file. */
public final class Projection {
    static final String NULL_IN_REQUIRED = "a row is null, but the table requires a value";

    /**
     * A stored column that is read.
     *
     * @param column the table's column or nested field, or null if only the levels matter
     * @param neverNull whether it and everything around it is required by the table
     * @param nullLevels the definition levels that stand for a null where the table requires a value
     */
    public record Source(Leaf leaf, @Nullable Column column, boolean neverNull, List<Integer> nullLevels) {}

    private final String location;
    private final Binding binding;
    private final @Nullable Map<Integer, String> mappedNames;
    private final Map<Integer, Instant> safeFrom;
    private final @Nullable String zoneOfSpark;
    private final List<Source> sources = new ArrayList<>();
    private final List<String> unusedFields = new ArrayList<>();
    private final List<Column> absentColumns = new ArrayList<>();
    private final Deque<Integer> nullLevelsAround = new ArrayDeque<>();
    private final FieldReader[] readers;

    /** Throws {@link DamagedObjectException} if a field has the wrong type or a required one is missing. */
    public Projection(String location, Footer footer, Binding binding, List<Column> columns) {
        this(
                location,
                footer.schema().fields(),
                footer.safeFrom(),
                binding.isReadBySpark() ? footer.zoneOfSpark() : null,
                binding,
                columns);
    }

    /** For a file that is in our calendar, or whose values are not read. */
    public Projection(String location, List<FileField> fields, Binding binding, List<Column> columns) {
        this(location, fields, Map.of(), null, binding, columns);
    }

    private Projection(
            String location,
            List<FileField> fields,
            Map<Integer, Instant> safeFrom,
            @Nullable String zoneOfSpark,
            Binding binding,
            List<Column> columns) {
        this.zoneOfSpark = zoneOfSpark;
        this.location = location;
        this.binding = binding;
        this.mappedNames = binding.names() == null ? null : binding.names().byColumnId();
        this.safeFrom = safeFrom;
        this.readers = bindAll(columns, binding.typesOf(fields), "", true).toArray(FieldReader[]::new);
    }

    public List<Source> sources() {
        return sources;
    }

    /** The file's fields that match none of the columns. */
    public List<String> unusedFields() {
        return unusedFields;
    }

    /** The columns and nested fields that are null because the file lacks them. */
    public List<Column> absentColumns() {
        return absentColumns;
    }

    /** Whether the column's early values are read as others than its statistics have. */
    public boolean shifts(Leaf leaf) {
        return zoneOfSpark != null && safeFrom.containsKey(leaf.index());
    }

    FieldReader reader(int column) {
        return readers[column];
    }

    @SuppressWarnings("NullAway") // Rows hold nulls, though their declared type cannot say so everywhere.
    Object[] readRow(Cursor[] cursors) {
        Object[] row = new Object[readers.length];
        for (int i = 0; i < row.length; i++) {
            row[i] = readers[i].read(cursors);
        }
        return row;
    }

    private List<FieldReader> bindAll(List<Column> columns, List<FileField> fields, String parent, boolean neverNull) {
        List<FieldReader> bound = new ArrayList<>();
        boolean[] used = new boolean[fields.size()];
        for (Column column : columns) {
            if (column.path() != null) {
                bound.add(bindPath(column, column.path(), fields));
                continue;
            }
            String name = parent + column.name();
            int match = find(column, fields, name);
            if (match >= 0) {
                used[match] = true;
            }
            String constant = binding.constants().get(column.id());
            String initial = column.defaultValue();
            if (constant != null) {
                bound.add(new FieldReader.Constant(valueOf(column, constant)));
            } else if (match >= 0) {
                bound.add(bind(column, fields.get(match), name, neverNull && column.required()));
            } else if (initial != null && (mappedNames == null || !mappedNames.containsKey(column.id()))) {
                bound.add(new FieldReader.Constant(Values.parse(column.type(), initial)));
            } else if (column.required()) {
                throw new DamagedObjectException(location, "it lacks the required column '" + name + "'");
            } else {
                bound.add(new FieldReader.Constant(null));
                absentColumns.add(column);
            }
        }
        for (int i = 0; i < used.length; i++) {
            if (!used[i]) {
                unusedFields.add(parent + fields.get(i).name());
            }
        }
        return bound;
    }

    /** A stored column has the levels of all that is around it, so a struct's field is read exactly as a column is. */
    private FieldReader bindPath(Column column, List<Column.Step> path, List<FileField> fields) {
        Type type = column.inList() ? Types.children(column.type()).get(0).type() : column.type();
        int listsLeft = FieldPaths.listsAround(column).size();
        FileField parent = null;
        FileField list = null;
        FieldReader reader = new FieldReader.Constant(null);
        for (int depth = 0; depth < path.size(); depth++) {
            Column.Step step = path.get(depth);
            Column own = new Column(step.id(), step.name(), type, false)
                    .with(column.olderFiles())
                    .asVariant(column.variant());
            List<FileField> among = parent == null ? fields : parent.children();
            if (step.element()) {
                list = parent;
                listsLeft--;
            }
            if (depth == path.size() - 1) {
                reader = step.element()
                        ? bind(own, among.get(0), column.name(), false)
                        : bindAll(List.of(own), among, path.get(depth - 1).name() + ".", false)
                                .get(0);
                break;
            }
            int match = step.element() ? 0 : find(own, among, column.name());
            if (match < 0 || isUntyped(among.get(match))) {
                break;
            }
            parent = among.get(match);
            if (parent.shape() != (path.get(depth + 1).element() ? Shape.LIST : Shape.STRUCT)) {
                throw new DamagedObjectException(
                        location,
                        "'" + step.name() + "' is " + describe(parent) + " in the file, which has no '" + column.name()
                                + "'");
            }
        }
        if (listsLeft > 0) {
            return new FieldReader.Constant(List.of());
        }
        boolean constant = reader instanceof FieldReader.Constant;
        if (parent == null || (list == null && (!constant || reader.equals(new FieldReader.Constant(null))))) {
            return reader;
        }
        if (constant) {
            sources.add(new Source(parent.firstLeaf(), null, false, List.of()));
        }
        return new FieldReader.Inner(
                sources.size() - 1,
                reader,
                parent.definition(),
                list == null ? 0 : list.definition() + 1,
                list == null ? 0 : list.repetition() + 1);
    }

    /** A data frame gives no type to a field that holds only nulls, or to the elements of empty lists. */
    private static boolean isUntyped(FileField field) {
        return field.shape() == Shape.FLAT && field.firstLeaf().meaning().kind() == Meaning.Kind.ALWAYS_NULL;
    }

    private Object valueOf(Column column, String constant) {
        try {
            return Values.parse(
                    column.type(), binding.names() == null ? constant : Conversions.widening(constant, column.type()));
        } catch (TidemarkException e) {
            throw new DamagedObjectException(
                    location, "its partition's value does not fit '" + column.name() + "'. " + e.getMessage(), e);
        }
    }

    private int find(Column column, List<FileField> fields, String name) {
        if (mappedNames != null) {
            String mapped = mappedNames.get(column.id());
            return only(fields, field -> field.name().equals(mapped), name);
        }
        if (binding.byFieldId()) {
            return only(fields, field -> field.id() != null && field.id() == column.id(), name);
        }
        int exact = only(fields, field -> field.name().equals(column.name()), name);
        return exact >= 0 ? exact : only(fields, field -> field.name().equalsIgnoreCase(column.name()), name);
    }

    private int only(List<FileField> fields, Predicate<FileField> matches, String name) {
        int found = -1;
        for (int i = 0; i < fields.size(); i++) {
            if (matches.test(fields.get(i))) {
                if (found >= 0) {
                    throw new DamagedObjectException(
                            location,
                            "both '" + fields.get(found).name() + "' and '"
                                    + fields.get(i).name() + "' could be the column '" + name + "'");
                }
                found = i;
            }
        }
        return found;
    }

    private FieldReader bind(Column column, FileField field, String name, boolean neverNull) {
        if (!column.required() || field.required()) {
            return readerOf(column, field, name, neverNull);
        }
        nullLevelsAround.push(field.definition() - 1);
        FieldReader reader = readerOf(column, field, name, neverNull);
        nullLevelsAround.pop();
        return reader;
    }

    private FieldReader readerOf(Column column, FileField field, String name, boolean neverNull) {
        Type type = column.type();
        int first = sources.size();
        if (column.variant() && !isUntyped(field)) {
            if (field.shape() != Shape.STRUCT
                    || field.children().stream().noneMatch(part -> part.name().equals("metadata"))) {
                throw new DamagedObjectException(
                        location,
                        "column '" + name + "' is " + describe(field) + " in the file, but a variant in the table");
            }
            return new FieldReader.OfVariant((FieldReader.Nested) asStored(field, name));
        }
        if (field.shape() != shape(type) && !isUntyped(field)) {
            throw wrongType(column, field, name);
        }
        if (field.shape() == Shape.FLAT) {
            Leaf leaf = field.firstLeaf();
            Conversion conversion = column.heldDates() || (binding.names() != null && binding.revision() > 0)
                    ? Conversions.widening(leaf, column)
                    : Conversions.of(binding.revision() == 0 ? leaf.withoutTimeUnit() : leaf, type);
            if (conversion == null && binding.otherNumbers()) {
                conversion = OtherNumbers.of(leaf, type);
            }
            if (conversion == null) {
                throw wrongType(column, field, name);
            }
            sources.add(new Source(field.firstLeaf(), column, neverNull, List.copyOf(nullLevelsAround)));
            return new FieldReader.Flat(first, inOurCalendar(conversion, leaf, type), column.required());
        }
        List<Column> inner = Types.children(type);
        List<FieldReader> children = new ArrayList<>();
        if (type instanceof Type.Struct) {
            children.addAll(bindAll(inner, field.children(), name + ".", neverNull));
        } else {
            for (int i = 0; i < inner.size(); i++) {
                children.add(bind(
                        inner.get(i),
                        field.children().get(i),
                        name + "." + inner.get(i).name(),
                        false));
            }
        }
        if (sources.size() == first) {
            sources.add(new Source(field.firstLeaf(), null, false, List.copyOf(nullLevelsAround)));
            children.add(new FieldReader.Witness(first, field.repetition()));
        }
        return new FieldReader.Nested(
                column, field, children, first, sources.size(), binding.unchecked() && binding.matchesByName());
    }

    /** The parts of a variant have no ids, and each file shreds it in its own way. */
    private FieldReader asStored(FileField field, String name) {
        int first = sources.size();
        Column part = new Column(0, name, field.type(), false);
        if (field.shape() != Shape.FLAT) {
            List<FieldReader> children = field.children().stream()
                    .map(child -> asStored(child, name))
                    .toList();
            return new FieldReader.Nested(part, field, children, first, sources.size(), false);
        }
        Leaf leaf = field.firstLeaf();
        LongFunction<Object> time = switch (leaf.meaning().kind()) {
            case TIME_MICROS -> Variants::timeOfDay;
            case NANOS -> nanos -> Variants.ofNanos(nanos, field.type() == Type.Primitive.TIMESTAMPTZ);
            default -> null;
        };
        Conversion conversion = Conversions.of(leaf, time == null ? field.type() : Type.Primitive.LONG);
        if (conversion == null) {
            throw wrongType(part, field, name);
        }
        sources.add(new Source(leaf, null, false, List.of()));
        FieldReader reader = new FieldReader.Flat(first, conversion, false);
        return time == null ? reader : new FieldReader.Counted(reader, time);
    }

    private Conversion inOurCalendar(Conversion stored, Leaf leaf, Type type) {
        Conversion plain = binding.refusesNanoseconds()
                ? Conversions.uncut(stored, leaf, type)
                : binding.keepsNanoseconds() ? Conversions.whole(stored, leaf, type) : stored;
        return Optional.ofNullable(zoneOfSpark)
                .filter(zone -> shifts(leaf))
                .flatMap(zone -> Conversions.shiftedBack(plain, leaf, type, zone))
                .orElseGet(() -> Conversions.guarded(plain, safeFrom.get(leaf.index()), binding.unchecked()));
    }

    private static Shape shape(Type type) {
        if (type instanceof Type.ListOf) {
            return Shape.LIST;
        }
        return type instanceof Type.MapOf ? Shape.MAP : type instanceof Type.Struct ? Shape.STRUCT : Shape.FLAT;
    }

    private DamagedObjectException wrongType(Column column, FileField field, String name) {
        return new DamagedObjectException(
                location,
                "column '" + name + "' is " + describe(field) + " in the file, but " + Types.name(column.type())
                        + " in the table");
    }

    private static String describe(FileField field) {
        return field.shape() == Shape.FLAT
                        && Conversions.isTimeOfDay(field.firstLeaf().meaning().kind())
                ? "a time of day (a long holds any unit as microseconds, an int only milliseconds)"
                : Types.name(field.type());
    }
}
