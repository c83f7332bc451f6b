package io.tidemark.format.run;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyedValues;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextMapper;
import io.tidemark.format.key.TextParts;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an index's keys are made of, and the only class that knows how a row becomes a key. A term is a column, a struct's
 * field, each element of a list or a map's value, perhaps under functions of text. Callers ask for what is compared, what is read, or what
 * equals a column of the table.
 *
 * @param fields for each term, the column or {@linkplain FieldPaths field} that it is made from
 * @param functions by the place of each term that has any, the innermost first
 * @param keys by the place of each term that is the value of a map or a variant
 */
public record IndexTerms(List<Column> fields, Map<Integer, List<TextFunction>> functions, Map<Integer, String> keys) {
    /** The id of a value that no read can return. */
    private static final int DERIVED = -1;

    private static final int MOST_FUNCTIONS = 8;
    private static final int LONGEST_KEY = 1024;
    private static final Pattern KEYED =
            Pattern.compile("(.+?)\\[(?:'((?:[^']++|'')*+)'|(-?[0-9]++))\\]", Pattern.DOTALL);
    private static final Pattern CALL = Pattern.compile("(\\w+)\\((.*)\\)", Pattern.DOTALL);

    public static IndexTerms of(List<Column> columns) {
        return new IndexTerms(columns, Map.of(), Map.of());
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
        Map<Integer, String> keys = new TreeMap<>();
        for (String text : texts) {
            IndexTerms term = termOf(schema, text, new ArrayDeque<>());
            term.check(use);
            term.functions.values().forEach(applied -> functions.put(fields.size(), applied));
            term.keys.values().forEach(key -> keys.put(fields.size(), key));
            fields.addAll(term.fields);
        }
        IndexTerms terms = new IndexTerms(List.copyOf(fields), functions, keys);
        if (texts.isEmpty() || new HashSet<>(terms.texts()).size() < texts.size()) {
            throw ErrorCode.INVALID.error("Invalid columns " + texts + ": name at least one, and each only once");
        }
        Stream<List<Integer>> lists = fields.stream().filter(Column::inList).map(FieldPaths::listsAround);
        if (lists.distinct().count() > 1) {
            throw ErrorCode.INVALID.error("Cannot " + use + " " + texts + " together: they lie in different lists");
        }
        List<IndexTerms> many = IntStream.range(0, terms.size())
                .mapToObj(terms::term)
                .filter(IndexTerms::ofElements)
                .toList();
        if (many.size() > 1 && terms.splits()) {
            throw ErrorCode.INVALID.error("Cannot " + use + " " + texts
                    + " together: words and trigrams go only with terms that have one value");
        }
        return terms;
    }

    /** A name wins over a function or a key that is spelled like it. */
    private static IndexTerms termOf(Schema schema, String text, Deque<TextFunction> applied) {
        Map<Integer, List<TextFunction>> functions = applied.isEmpty() ? Map.of() : Map.of(0, List.copyOf(applied));
        Optional<Column> named = FieldPaths.named(schema, text);
        if (named.isPresent()) {
            return new IndexTerms(List.of(named.get()), functions, Map.of());
        }
        Matcher call = CALL.matcher(text);
        if (call.matches()) {
            if (applied.size() == MOST_FUNCTIONS) {
                throw ErrorCode.INVALID.error("Cannot apply more than " + MOST_FUNCTIONS + " functions to a column");
            }
            applied.addFirst(TextFunction.named(call.group(1))
                    .orElseThrow(() -> ErrorCode.INVALID.error("Unknown function '" + call.group(1)
                            + "'. An index takes upper, lower, no_spaces, words and trigrams.")));
            return termOf(schema, call.group(2), applied);
        }
        Matcher keyed = KEYED.matcher(text);
        if (text.length() > 2 * LONGEST_KEY || !keyed.matches()) {
            throw FieldPaths.unknown(schema, text);
        }
        Column map =
                FieldPaths.named(schema, keyed.group(1)).orElseThrow(() -> FieldPaths.unknown(schema, keyed.group(1)));
        return new IndexTerms(
                List.of(map),
                functions,
                Map.of(
                        0,
                        keyed.group(2) == null ? keyed.group(3) : keyed.group(2).replace("''", "'")));
    }

    private void check(String use) {
        Column field = fields.get(0);
        List<TextFunction> applied = functions.getOrDefault(0, List.of());
        Type type = typeWith(0, field)
                .orElseThrow(
                        () -> ErrorCode.INVALID.error(
                                keys.isEmpty()
                                        ? "Cannot " + use + " column '" + field.name() + "': it is nested"
                                                + hintFor(field)
                                        : "Cannot take a key of '" + field.name() + "': it is "
                                                + Types.name(field.type())
                                                + ". That needs a variant or a map outside any list, whose values are not nested, and whose keys are text or integers that can hold this key."));
        if (!applied.isEmpty() && type != Type.Primitive.STRING) {
            throw ErrorCode.INVALID.error("Cannot apply " + applied.get(0).text() + " to '" + field.name() + "': it is "
                    + Types.name(type) + ", not string");
        }
        if (applied.stream().limit(Math.max(0, applied.size() - 1)).anyMatch(TextFunction::splits)) {
            throw ErrorCode.INVALID.error(
                    "Cannot apply a function to words or trigrams. Apply it first, as in trigrams(lower(x)).");
        }
        if (field.variant() && field.inList()) {
            throw ErrorCode.INVALID.error("Cannot " + use + " '" + field.name() + "': it is a variant in a list");
        }
    }

    /** Whether a term can be made of its field as that is now. */
    public boolean fits(int term, Column field) {
        return typeWith(term, field)
                .filter(type -> type == Type.Primitive.STRING || !functions.containsKey(term))
                .isPresent();
    }

    private Optional<Type> typeWith(int term, Column field) {
        String key = keys.get(term);
        return key == null ? Optional.of(field.type()).filter(type -> !type.nested()) : KeyedValues.typeIn(field, key);
    }

    private static String hintFor(Column nested) {
        if (nested.type() instanceof Type.MapOf) {
            return ". An index takes the value of one key as " + nested.name() + "['key']";
        }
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
        String key = keys.get(place);
        return new IndexTerms(
                List.of(fields.get(place)),
                applied == null ? Map.of() : Map.of(0, applied),
                key == null ? Map.of() : Map.of(0, key));
    }

    /** For single terms: whether its functions are the other's, and then perhaps more. */
    public boolean extendsFunctionsOf(IndexTerms other) {
        List<TextFunction> own = functions.getOrDefault(0, List.of());
        List<TextFunction> its = other.functions.getOrDefault(0, List.of());
        return splits() == other.splits()
                && own.size() >= its.size()
                && own.subList(0, its.size()).equals(its);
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
        return functions.isEmpty() && keys.isEmpty();
    }

    /** Whether a row has any number of keys. */
    public boolean ofElements() {
        return !plain() && (splits() || fields.stream().anyMatch(Column::inList));
    }

    /** Whether a term is the words or the trigrams of a text. */
    public boolean splits() {
        return functions.values().stream()
                .anyMatch(applied -> applied.get(applied.size() - 1).splits());
    }

    public boolean isTrigrams(int term) {
        return functions.getOrDefault(term, List.of()).contains(TextFunction.TRIGRAMS);
    }

    /** For a single term: the text whose trigrams it is, or else itself. */
    public IndexTerms withoutTrigrams() {
        List<TextFunction> inner = functions.getOrDefault(0, List.of()).stream()
                .filter(function -> function != TextFunction.TRIGRAMS)
                .toList();
        return new IndexTerms(fields, inner.isEmpty() ? Map.of() : Map.of(0, inner), keys);
    }

    /** Whether release 0.5.0 knows all its terms, as its writers and the connectors of query engines do. */
    public boolean ofWholeFields() {
        return keys.isEmpty() && !splits();
    }

    /** The name and type of each term's value, which a condition is parsed by and an entry holds. */
    public List<Column> values() {
        return plain()
                ? fields
                : IntStream.range(0, size()).mapToObj(this::valueOf).toList();
    }

    private Column valueOf(int term) {
        Column field = fields.get(term);
        String key = keys.get(term);
        String text = key == null ? field.name() : field.name() + "['" + key.replace("'", "''") + "']";
        for (TextFunction function : functions.getOrDefault(term, List.of())) {
            text = function.text() + "(" + text + ")";
        }
        return functions.containsKey(term) || field.inList() || key != null
                ? new Column(DERIVED, text, typeWith(term, field).orElse(field.type()), false)
                : field;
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
        functions.keySet().forEach(term -> {
            Object text = term < leading.length ? leading[term] : null;
            if (text != null) {
                applied[term] = asked(term, text);
            }
        });
        return applied;
    }

    private Object asked(int term, Object text) {
        Object mapped = mapped(term, text);
        if (isTrigrams(term)) {
            throw ErrorCode.INVALID.error(
                    "Cannot compare '" + valueOf(term).name() + "' with a value. It takes only contains.");
        }
        if (!term(term).splits() || mapped.equals("")) {
            return mapped;
        }
        List<Object> words = TextParts.of(TextFunction.WORDS_16, mapped);
        if (words.size() != 1) {
            throw ErrorCode.INVALID.error("Cannot look for '" + Values.abbreviate(text.toString()) + "' in '"
                    + valueOf(term).name() + "': it has "
                    + (words.size() == TextParts.MOST_LISTED ? "many" : words.size())
                    + " words, not one. A query can ask for several with AND.");
        }
        return words.get(0);
    }

    /** A text with its characters replaced by a term's functions, and not split. */
    public Object mapped(int term, Object text) {
        List<TextFunction> applied = functions.get(term);
        return applied == null ? text : new TextMapper(applied, Allowance.CLAIMED).apply(text);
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
        return new KeyBatchBuilder(input, fields, keys, functions, buffer);
    }

    /** The keys of a file's rows, each followed by the carried columns. */
    public KeyScan scan(ParquetReader file, List<Column> carried) {
        return file.entries(fields, keys, functions, carried);
    }

    /** The same terms, of fields that were renamed or widened. */
    public IndexTerms withFields(UnaryOperator<Column> now) {
        return new IndexTerms(fields.stream().map(now).toList(), functions, keys);
    }

    @Override
    public String toString() {
        return texts().toString();
    }
}
