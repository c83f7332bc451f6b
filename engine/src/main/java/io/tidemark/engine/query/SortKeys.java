package io.tidemark.engine.query;

import io.tidemark.core.Allowance;
import io.tidemark.core.HighWater;
import io.tidemark.engine.lookup.Row;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextMapper;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives rows keys whose unsigned bytes are in the wanted order. No key begins with another, so more may follow. For one thread. */
final class SortKeys {
    /** Beside its window, a sort holds its bounds and the row in hand. */
    private static final int COPIES_OF_A_KEY = 4;

    private record Part(
            TermValue value, Type type, @Nullable TextMapper functions, boolean descending) {}

    private final List<Part> parts;
    private final KeyBuffer buffer;
    private final HighWater copies;

    SortKeys(List<Query.Order> order, List<Column> columns, Allowance memory) {
        this.buffer = new KeyBuffer(memory);
        this.copies = new HighWater(memory);
        this.parts = order.stream()
                .map(one -> {
                    List<TextFunction> functions = one.term().functions().get(0);
                    return new Part(
                            TermValue.of(one.term(), columns),
                            one.term().values().getFirst().type(),
                            functions == null ? null : new TextMapper(functions, memory),
                            one.descending());
                })
                .toList();
    }

    byte[] of(Row row) {
        buffer.clear();
        for (Part part : parts) {
            Object value = part.value().in(row);
            int start = buffer.sizeInBytes();
            buffer.put(
                    part.type(),
                    value == null || part.functions() == null
                            ? value
                            : part.functions().apply(value),
                    false);
            if (part.descending()) {
                byte[] bytes = buffer.batch().bytes();
                for (int i = start; i < buffer.sizeInBytes(); i++) {
                    bytes[i] = (byte) ~bytes[i];
                }
            }
        }
        copies.reach((long) COPIES_OF_A_KEY * buffer.sizeInBytes());
        return Arrays.copyOf(buffer.batch().bytes(), buffer.sizeInBytes());
    }

    /** By key, and then by address. */
    Comparator<Row> comparator() {
        return Comparator.<Row, byte[]>comparing(this::of, Arrays::compareUnsigned)
                .thenComparingLong(Row::address);
    }
}
