package io.tidemark.format.schema;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A column's type, and the Java class of its values. A row is an {@code Object[]} of those, with null for null. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Type.Primitive.class, name = "primitive"),
    @JsonSubTypes.Type(value = Type.Decimal.class, name = "decimal"),
    @JsonSubTypes.Type(value = Type.ListOf.class, name = "list"),
    @JsonSubTypes.Type(value = Type.MapOf.class, name = "map"),
    @JsonSubTypes.Type(value = Type.Struct.class, name = "struct")
})
public sealed interface Type {
    default boolean nested() {
        return !(this instanceof Primitive || this instanceof Decimal);
    }

    enum Primitive implements Type {
        /** {@link String}. */
        STRING,
        /** {@link Long}. */
        LONG,
        /** {@link Integer}. */
        INT,
        /** {@link Double}. */
        DOUBLE,
        /** {@link Float}. */
        FLOAT,
        /** {@link Boolean}. */
        BOOLEAN,
        /** {@link java.time.LocalDate}. */
        DATE,
        /** {@link java.time.LocalDateTime}, in microseconds. */
        TIMESTAMP,
        /** {@link java.time.Instant}, in microseconds. */
        TIMESTAMPTZ,
        /** {@link java.util.UUID}. */
        UUID,
        /** {@code byte[]}. */
        BINARY
    }

    /** {@link java.math.BigDecimal} with exactly this scale. */
    record Decimal(int precision, int scale) implements Type {}

    /** {@link List}. */
    record ListOf(Column element) implements Type {}

    /** {@link Map}, in stored order. */
    record MapOf(Column key, Column value) implements Type {}

    /** {@link Map} from field name to value, in field order. */
    record Struct(List<Column> fields) implements Type {}
}
