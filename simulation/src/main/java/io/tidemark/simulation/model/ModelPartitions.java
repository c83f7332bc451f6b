package io.tidemark.simulation.model;

import io.tidemark.format.schema.PartitionField;
import io.tidemark.format.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.MurmurHash3;
import org.jspecify.annotations.Nullable;

/** The partition of a row of the simulation, whose values are small numbers and short texts. */
public final class ModelPartitions {
    private ModelPartitions() {}

    public static List<@Nullable String> of(Schema schema, Object[] row) {
        List<@Nullable String> values = new ArrayList<>();
        for (PartitionField field : schema.partitionFields()) {
            Object value = row[schema.columns().indexOf(schema.column(field.column()))];
            values.add(value == null ? null : transformed(field, value).toString());
        }
        return values;
    }

    private static Object transformed(PartitionField field, Object value) {
        return switch (field.transform()) {
            case IDENTITY -> value;
            case TRUNCATE ->
                value instanceof Number number
                        ? (Object) (Math.floorDiv(number.longValue(), field.number()) * field.number())
                        : value.toString()
                                .codePoints()
                                .limit(field.number())
                                .mapToObj(Character::toString)
                                .collect(Collectors.joining());
            case BUCKET ->
                (MurmurHash3.hash32x86(value.toString().getBytes(StandardCharsets.UTF_8)) & Integer.MAX_VALUE)
                        % field.number();
            default -> throw new IllegalArgumentException("No column has times");
        };
    }
}
