package io.tidemark.format.parquet;

import io.tidemark.format.schema.Types;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/** Parquet has no durations. Arrow stores plain numbers, and keeps their unit in a note of its own. */
final class ArrowDurations {
    private static final String NOTE = "ARROW:schema";

    /** Stands before a message's length, except in Arrow's earliest releases. */
    private static final int CONTINUATION = -1;

    /** A note's fields can share their children, so that a few hundred bytes make a tree with no practical end. */
    private static final int MOST_FIELDS_PER_ELEMENT = 16;

    private ArrowDurations() {}

    /** By the field's path in lower case, such as {@code legs.element.took}. */
    static Map<String, String> unitsOf(FileMetaData metadata) {
        return describe(metadata, ArrowDurations::unitOf);
    }

    /** By such a path, what the function says of each of the note's fields, unless that is null. */
    static Map<String, String> describe(FileMetaData metadata, Function<Field, @Nullable String> of) {
        Map<String, String> units = new TreeMap<>();
        for (KeyValue note : Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
            if (note.getKey().equals(NOTE) && note.isSetValue()) {
                try {
                    Schema schema = schemaIn(note.getValue());
                    int[] fieldsLeft = {MOST_FIELDS_PER_ELEMENT * metadata.getSchemaSize()};
                    for (int i = 0; i < schema.fieldsLength(); i++) {
                        collect(schema.fields(i), schema.fields(i).name(), 0, fieldsLeft, of, units);
                    }
                } catch (RuntimeException unusable) {
                    // The numbers are then all that any reader has.
                    return Map.of();
                }
            }
        }
        return units;
    }

    private static @Nullable String unitOf(Field field) {
        return field.typeType() == Type.Duration
                ? TimeUnit.name(((Duration) field.type(new Duration())).unit()).toLowerCase(Locale.ROOT) + "s"
                : null;
    }

    private static Schema schemaIn(String note) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(note)).order(ByteOrder.LITTLE_ENDIAN);
        if (bytes.getInt() == CONTINUATION) {
            bytes.getInt();
        }
        return (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    }

    private static void collect(
            Field field,
            String path,
            int depth,
            int[] fieldsLeft,
            Function<Field, @Nullable String> of,
            Map<String, String> units) {
        if (fieldsLeft[0]-- <= 0) {
            throw new IllegalArgumentException("The note has far more fields than the file");
        }
        String said = of.apply(field);
        if (said != null) {
            units.put(path.toLowerCase(Locale.ROOT), said);
        }
        for (int i = 0; i < field.childrenLength() && depth <= 2 * Types.MAX_NESTING; i++) {
            Field child = field.children(i);
            String name = field.typeType() == Type.Struct_ ? child.name() : "element";
            collect(child, path + "." + name, depth + 1, fieldsLeft, of, units);
        }
    }
}
