package io.tidemark.format.run;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextMapper;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an index's keys are made of, and the only class that knows how a row becomes a key. A term is a column, a struct's
 * field or each element of a list, perhaps under functions of text. Callers ask for what is compared, what is read, or what
 * equals a column of the table.
 *
 * @param fields for each term, the flat column or {@linkplain FieldPaths field} that it is made from
 * @param functions by the place of each term that has any, the innermost first
 */
public record IndexTerms(List<Column> fields, Map<Integer, List<TextFunction>> functions) {
    /** The id of a value that no read can return. */
    private static final int DERIVED = -1;

    private static final int MOST_FUNCTIONS = 8;
    private static final Pattern CALL = Pattern.compile("(\\w+)\\((.*)\\)", Pattern.DOTALL);

    public static IndexTerms of(List<Column> columns) {
        return new IndexTerms(columns, Map.of());
    }

    /** The columns and fields that an entry is to carry. */
    public static IndexTerms parseIncluded(Schema schema, List<String> texts) {
        IndexTerms terms = parse(schema, texts, "include");
        for (Column value : terms.values()) {
            if (value.id() == DERIVED) {
                throw ErrorCode.INVALID.error(
                        "Cannot include '" + value.name() + "': only a column or a struct's field can be returned");
            }
        }
        return terms;
    }

    /** Throws {@code invalid} unless the texts name terms of the schema. */
    public static IndexTerms parse(Schema schema, List<String> texts, String use) {
        List<Column> fields = new ArrayList<>();
        Map<Integer, List<TextFunction>> functions = new TreeMap<>();
        for (String text : texts) {
            Deque<TextFunction> applied = new ArrayDeque<>();
            Column field = fieldOf(schema, text, applied);
            if (field.type().nested()) {
                throw ErrorCode.INVALID.error(
                        "Cannot " + use + " column '" + field.name() + "': it is nested" + hintFor(field));
            }
            if (!applied.isEmpty() && field.type() != Type.Primitive.STRING) {
                throw ErrorCode.INVALID.error(
                        "Cannot apply " + applied.getFirst().text() + " to '" + field.name() + "': it is "
                                + Types.name(field.type()) + ", not string");
            }
            if (!applied.isEmpty()) {
                functions.put(fields.size(), List.copyOf(applied));
            }
            fields.add(field);
        }
        IndexTerms terms = new IndexTerms(List.copyOf(fields), functions);
        if (texts.isEmpty() || new HashSet<>(terms.texts()).size() < texts.size()) {
            throw ErrorCode.INVALID.error("Invalid columns " + texts + ": name at least one, and each only once");
        }
        Stream<List<Integer>> lists = fields.stream().filter(Column::inList).map(FieldPaths::listsAround);
        if (lists.distinct().count() > 1) {
            throw ErrorCode.INVALID.error("Cannot " + use + " " + texts + " together: they lie in different lists");
        }
        return terms;
    }

    /** A name wins over a function that is spelled like it. */
    private static Column fieldOf(Schema schema, String text, Deque<TextFunction> applied) {
        return FieldPaths.named(schema, text).orElseGet(() -> {
            Matcher call = CALL.matcher(text);
            if (!call.matches()) {
                throw FieldPaths.unknown(schema, text);
            }
            if (applied.size() == MOST_FUNCTIONS) {
                throw ErrorCode.INVALID.error("Cannot apply more than " + MOST_FUNCTIONS + " functions to a column");
            }
            applied.addFirst(TextFunction.named(call.group(1))
                    .orElseThrow(() -> ErrorCode.INVALID.error(
                            "Unknown function '" + call.group(1) + "'. An index takes upper, lower and no_spaces.")));
            return fieldOf(schema, call.group(2), applied);
        });
    }

    private static String hintFor(Column nested) {
        if (nested.type() instanceof Type.ListOf) {
            return ". An index takes each element as " + nested.name() + "[]";
        }
        return nested.type() instanceof Type.Struct struct && !struct.fields().isEmpty()
                ? ". Name a field, such as " + nested.name() + "."
                        + struct.fields().get(0).name()
                : "";
    }

    public int size() {
        return fields.size();
    }

    public IndexTerms first() {
        return term(0);
    }

    public IndexTerms term(int place) {
        List<TextFunction> applied = functions.get(place);
        return new IndexTerms(List.of(fields.get(place)), applied == null ? Map.of() : Map.of(0, applied));
    }

    /** For single terms: whether its functions are the other's, and then perhaps more. */
    public boolean extendsFunctionsOf(IndexTerms other) {
        List<TextFunction> own = functions.getOrDefault(0, List.of());
        List<TextFunction> its = other.functions.getOrDefault(0, List.of());
        return own.size() >= its.size() && own.subList(0, its.size()).equals(its);
    }

    /** As {@link #parse} takes them. */
    public List<String> texts() {
        return values().stream().map(Column::name).toList();
    }

    /** Whether each term is a column of the table. */
    public boolean plain() {
        for (Column field : fields) {
            if (field.path() != null) {
                return false;
            }
        }
        return functions.isEmpty();
    }

    /** Whether a row has any number of keys. */
    public boolean ofElements() {
        return !plain() && fields.stream().anyMatch(Column::inList);
    }

    /** The name and type of each term's value, which a condition is parsed by and an entry holds. */
    public List<Column> values() {
        return plain()
                ? fields
                : IntStream.range(0, size()).mapToObj(this::valueOf).toList();
    }

    private Column valueOf(int term) {
        Column field = fields.get(term);
        String text = field.name();
        for (TextFunction function : functions.getOrDefault(term, List.of())) {
            text = function.text() + "(" + text + ")";
        }
        return functions.containsKey(term) || field.inList() ? new Column(DERIVED, text, field.type(), false) : field;
    }

    /** Those of the {@link #values} that a read can return. */
    public List<Column> readableValues() {
        return values().stream().filter(value -> value.id() != DERIVED).toList();
    }

    /** What must be read to make a key. */
    public List<Column> sources() {
        return plain()
                ? fields
                : fields.stream().distinct().map(FieldPaths::asRead).toList();
    }

    /** The first terms, as far as they are columns of the table. */
    public List<Column> leadingColumns() {
        return values().stream()
                .takeWhile(value -> value.id() != DERIVED && value.path() == null)
                .toList();
    }

    /** What the first terms would be if their fields had these values. */
    public @Nullable Object[] applyTo(@Nullable Object[] leading) {
        @Nullable Object[] applied = functions.isEmpty() ? leading : leading.clone();
        functions.forEach((term, steps) -> {
            Object text = term < leading.length ? leading[term] : null;
            if (text != null) {
                applied[term] = new TextMapper(steps).apply(text);
            }
        });
        return applied;
    }

    /** Whether the keys are byte for byte those of these columns. */
    public boolean encode(List<Integer> columnIds) {
        return values().stream().map(Column::id).toList().equals(columnIds);
    }

    /** Whether two rows have one key just if they have one record key. */
    public boolean identifyRowsOf(Schema schema) {
        return schema.isKey(values());
    }

    /** For {@link #values}. */
    public KeyEncoder encoder() {
        return new KeyEncoder(values());
    }

    /** Makes the keys of rows of the input, which must have the {@link #sources} or the table's columns around them. */
    public KeyBatchBuilder keysOfRows(List<Column> input, KeyBuffer buffer) {
        return new KeyBatchBuilder(input, fields, functions, buffer);
    }

    /** The keys of a file's rows, each followed by the carried columns. */
    public KeyScan scan(ParquetReader file, List<Column> carried) {
        return file.entries(fields, functions, carried);
    }

    /** The same terms, of fields that were renamed or widened. */
    public IndexTerms withFields(UnaryOperator<Column> now) {
        return new IndexTerms(fields.stream().map(now).toList(), functions);
    }

    @Override
    public String toString() {
        return texts().toString();
    }
}
