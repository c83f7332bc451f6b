package io.tidemark.format.partition;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.PartitionField;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Transform;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and checks what users give as {@code partition_by}. */
public final class PartitionBy {
    private static final int MOST_FIELDS = 8;
    private static final Pattern CALL = Pattern.compile("(?s)([A-Za-z]+) *(?:\\[([0-9]{1,9})])?\\((.*)\\)");
    private static final Pattern NUMBER_FIRST = Pattern.compile("(?s)([0-9]{1,9}) *,(.*)");
    private static final Pattern NUMBER_LAST = Pattern.compile("(?s)(.*), *([0-9]{1,9})");

    private PartitionBy() {}

    /** Takes the spellings of Spark, Trino and Iceberg's specification. A column of exactly that name wins. */
    public static Schema parse(Schema schema, List<String> texts) {
        requireFew(texts);
        return apply(schema, texts.stream().map(text -> field(schema, text)).toList());
    }

    /** Cuts a list at the commas that are outside parentheses. */
    public static List<String> split(String list) {
        List<String> texts = new ArrayList<>();
        int start = 0;
        for (int i = 0, depth = 0; i < list.length(); i++) {
            char next = list.charAt(i);
            depth += next == '(' ? 1 : next == ')' ? -1 : 0;
            if (next == ',' && depth == 0) {
                texts.add(list.substring(start, i).strip());
                start = i + 1;
            }
        }
        texts.add(list.substring(start).strip());
        return texts;
    }

    public static Schema apply(Schema schema, List<PartitionField> fields) {
        requireFew(fields);
        Set<List<Object>> kinds = new HashSet<>();
        for (PartitionField field : fields) {
            Transform transform = field.transform();
            Type type = schema.column(field.column()).type();
            if (!transform.suits(type)) {
                List<String> others = Stream.of(Transform.values())
                        .filter(other -> other.suits(type))
                        .map(Transform::word)
                        .toList();
                throw invalid(
                        field.textIn(schema),
                        "a " + Types.name(type) + " column takes "
                                + (others.isEmpty() ? "no transform" : "only " + String.join(", ", others)));
            }
            if (transform.takesNumber() && field.number() < 1) {
                throw invalid(field.textIn(schema), "its number must be at least 1");
            }
            if (!kinds.add(List.of(field.column(), transform.ofTime() ? Transform.DAY : transform))) {
                throw invalid(field.textIn(schema), "an earlier field divides that column in the same way");
            }
        }
        return schema.withPartitionBy(fields);
    }

    public static List<String> textsOf(Schema schema) {
        return schema.partitionFields().stream()
                .map(field -> field.textIn(schema))
                .toList();
    }

    private static void requireFew(List<?> fields) {
        if (fields.size() > MOST_FIELDS) {
            throw ErrorCode.INVALID.error("Invalid partition_by: it may have " + MOST_FIELDS + " fields");
        }
    }

    private static PartitionField field(Schema schema, String text) {
        Matcher call = CALL.matcher(text.strip());
        if (schema.columns().stream().anyMatch(column -> column.name().equals(text)) || !call.matches()) {
            return new PartitionField(schema.column(text).id(), Transform.IDENTITY, 0);
        }
        Transform transform = transformNamed(call.group(1), text);
        String column = call.group(3).strip();
        String number = call.group(2);
        if (transform.takesNumber() && number == null) {
            Matcher first = NUMBER_FIRST.matcher(column);
            Matcher last = NUMBER_LAST.matcher(column);
            if (first.matches()) {
                number = first.group(1);
                column = first.group(2);
            } else if (last.matches()) {
                number = last.group(2);
                column = last.group(1);
            }
        }
        if (transform.takesNumber() != (number != null)) {
            throw invalid(
                    text, "write it as " + transform.word() + (transform.takesNumber() ? "(16, column)" : "(column)"));
        }
        return new PartitionField(
                schema.column(column.strip()).id(), transform, number == null ? 0 : Integer.parseInt(number));
    }

    /** @param text the whole field, for the error */
    public static Transform transformNamed(String word, String text) {
        return Stream.of(Transform.values())
                .filter(known -> word.equalsIgnoreCase(known.word())
                        || (known.ofTime() && word.equalsIgnoreCase(known.word() + "s")))
                .findFirst()
                .orElseThrow(() -> invalid(text, "use a column, or year, month, day, hour, bucket or truncate"));
    }

    private static TidemarkException invalid(String text, String why) {
        return ErrorCode.INVALID.error("Invalid partition_by '" + Values.abbreviate(text) + "': " + why);
    }
}
