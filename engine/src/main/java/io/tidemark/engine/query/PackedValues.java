package io.tidemark.engine.query;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Holds a row's first values as bytes, which take half the heap of their objects. Nested values stay objects. For one thread. */
final class PackedValues {
    private static final Object[] NONE = {};

    private final List<Type> types;
    private final int[] nestedPlaces;
    private final KeyBuffer buffer = KeyBuffer.keepingSignedZeros();

    PackedValues(List<Column> columns) {
        this.types = columns.stream().map(Column::type).toList();
        this.nestedPlaces = IntStream.range(0, types.size())
                .filter(i -> types.get(i).nested())
                .toArray();
    }

    /** The start, and then the flat values. */
    byte[] flatAfter(byte[] start, Object[] row) {
        buffer.clear();
        for (int i = 0; i < types.size(); i++) {
            if (!types.get(i).nested()) {
                buffer.put(types.get(i), row[i], false);
            }
        }
        byte[] packed = Arrays.copyOf(start, start.length + buffer.sizeInBytes());
        System.arraycopy(buffer.batch().bytes(), 0, packed, start.length, buffer.sizeInBytes());
        return packed;
    }

    Object[] nested(Object[] row) {
        return nestedPlaces.length == 0
                ? NONE
                : Arrays.stream(nestedPlaces).mapToObj(i -> row[i]).toArray();
    }

    Object[] unpack(byte[] packed, int start, Object[] nested) {
        KeyReader flat = new KeyReader(packed, start);
        Object[] row = new Object[types.size()];
        for (int i = 0, next = 0; i < row.length; i++) {
            row[i] = types.get(i).nested() ? nested[next++] : flat.next(types.get(i), false);
        }
        return row;
    }
}
