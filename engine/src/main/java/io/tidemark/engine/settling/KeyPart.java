package io.tidemark.engine.settling;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.SourceKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a source's key that an index has, where those are fewer or in another order. Flink puts a table's partition
 * columns into its key, and users index the id.
 *
 * @param places in the key, of the index's columns
 */
record KeyPart(List<Column> key, List<Integer> places) {
    /** These come back from a key as they went in. */
    private static final Set<Type> SAFE_TYPES = Set.of(
            Type.Primitive.STRING,
            Type.Primitive.LONG,
            Type.Primitive.UUID,
            Type.Primitive.BINARY,
            Type.Primitive.DATE,
            Type.Primitive.BOOLEAN);

    /** Empty if the index has any other column. */
    static Optional<KeyPart> of(List<Column> key, IndexTerms index) {
        List<Integer> places = index.leadingColumns().stream()
                .map(column -> IntStream.range(0, key.size())
                        .filter(place -> SourceKey.same(List.of(column), List.of(key.get(place))))
                        .findFirst()
                        .orElse(-1))
                .toList();
        return Optional.of(new KeyPart(key, places))
                .filter(_ -> places.size() == index.size() && !places.contains(-1))
                .filter(part -> part.isWhole()
                        || places.stream()
                                .map(place -> key.get(place).type())
                                .allMatch(type -> SAFE_TYPES.contains(type) || type instanceof Type.Decimal));
    }

    @JsonIgnore
    boolean isWhole() {
        return places.equals(IntStream.range(0, key.size()).boxed().toList());
    }

    /** The hash that the index has for a row with this key. */
    long hashOf(byte[] bytes, int start, int end) {
        KeyReader reader = new KeyReader(Arrays.copyOfRange(bytes, start, end), 0);
        @Nullable Object[] values = new Object[key.size()];
        for (int place = 0; place < values.length; place++) {
            Type type = key.get(place).type();
            boolean last = place == values.length - 1;
            values[place] = reader.skipsUnreadable(type, last) ? null : reader.next(type, last);
        }
        KeyBuffer part = new KeyBuffer();
        for (int i = 0; i < places.size(); i++) {
            part.put(key.get(places.get(i)).type(), values[places.get(i)], i == places.size() - 1);
        }
        part.endKey();
        return KeyHash.ofAll(part.batch())[0];
    }
}
