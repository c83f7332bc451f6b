package io.tidemark.format.parquet.read;

import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.format.schema.Variants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Assembles one field of a row from the cursors of its stored columns. Cursors are indexed as in the projection. */
sealed interface FieldReader {
    @Nullable
    Object read(Cursor[] cursors);

    /** A field that the file does not store. */
    record Constant(@Nullable Object value) implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            return value;
        }
    }

    record Flat(int cursor, Conversion conversion, boolean required) implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            Object value = cursors[cursor].read(conversion);
            if (value == null && required) {
                throw cursors[cursor].damaged(Projection.NULL_IN_REQUIRED);
            }
            return value;
        }
    }

    /** A time that no type of a table holds exactly, from its number. */
    record Counted(FieldReader number, LongFunction<Object> time) implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            return number.read(cursors) instanceof Long count ? time.apply(count) : null;
        }
    }

    record OfVariant(Nested stored) implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            if (!(stored.read(cursors) instanceof Map<?, ?> parts)) {
                return null;
            }
            try {
                return Variants.json(parts);
            } catch (RuntimeException malformed) {
                throw cursors[stored.firstCursor()].unfit(malformed);
            }
        }
    }

    /** A column that is read only to learn where a struct is null, because the table wants none of its fields. */
    record Witness(int cursor, int repetition) implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            cursors[cursor].skipThrough(repetition);
            return null;
        }
    }

    /**
     * A field by itself that lies in lists, or that the file does not store though it has the struct around it.
     *
     * @param field flat, or a constant, for which the cursor is that of a column beside it
     * @param parentDefinition the level from which the struct around the field is not null
     * @param elementDefinition the level from which an entry is an element of the innermost list
     * @param repetition that list's level, or 0 if there is none
     */
    record Inner(int cursor, FieldReader field, int parentDefinition, int elementDefinition, int repetition)
            implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            Cursor entries = cursors[cursor];
            List<@Nullable Object> values = new ArrayList<>();
            do {
                int definition = entries.definition();
                Object value = field.read(cursors);
                if (field instanceof Constant) {
                    entries.skipThrough(repetition);
                }
                if (definition >= elementDefinition) {
                    values.add(definition >= parentDefinition ? value : null);
                }
            } while (repetition > 0 && entries.repetition() > 0);
            return repetition > 0 ? values : values.get(0);
        }
    }

    /** A list, map or struct, whose stored columns are {@code [firstCursor, endCursor)}. If {@code exact}, a map that repeats a key is an error. Otherwise its last entry counts. */
    record Nested(
            Column column, FileField field, List<FieldReader> children, int firstCursor, int endCursor, boolean exact)
            implements FieldReader {
        @Override
        public @Nullable Object read(Cursor[] cursors) {
            Cursor first = cursors[firstCursor];
            int definition = first.definition();
            if (definition < field.definition()) {
                if (column.required()) {
                    throw first.damaged(Projection.NULL_IN_REQUIRED);
                }
                skipOne(cursors);
                return null;
            }
            if (column.type() instanceof Type.Struct struct) {
                return struct(struct, cursors);
            }
            if (definition == field.definition()) {
                skipOne(cursors);
                return column.type() instanceof Type.ListOf ? List.of() : Map.of();
            }
            return column.type() instanceof Type.ListOf ? list(cursors) : map(cursors);
        }

        private Object struct(Type.Struct struct, Cursor[] cursors) {
            Map<String, @Nullable Object> values = new LinkedHashMap<>();
            for (int i = 0; i < children.size(); i++) {
                Object value = children.get(i).read(cursors);
                if (i < struct.fields().size()) {
                    values.put(struct.fields().get(i).name(), value);
                }
            }
            return values;
        }

        private Object list(Cursor[] cursors) {
            List<@Nullable Object> elements = new ArrayList<>();
            do {
                elements.add(children.get(0).read(cursors));
            } while (cursors[firstCursor].repetition() > field.repetition());
            return elements;
        }

        private Object map(Cursor[] cursors) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            Set<@Nullable Object> keys = new HashSet<>();
            do {
                Object key = children.get(0).read(cursors);
                if (exact && !keys.add(Values.comparable(key))) {
                    throw cursors[firstCursor].damaged("a map has one key twice, and a table keeps one value for each");
                }
                entries.put(key, children.get(1).read(cursors));
            } while (cursors[firstCursor].repetition() > field.repetition());
            return entries;
        }

        private void skipOne(Cursor[] cursors) {
            for (int i = firstCursor; i < endCursor; i++) {
                cursors[i].skip();
            }
        }
    }
}
