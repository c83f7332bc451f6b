package io.tidemark.format.schema;

import java.util.Locale;

/** Iceberg's ways to derive a partition's value from a column's. */
public enum Transform {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE;

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean takesNumber() {
        return this == BUCKET || this == TRUNCATE;
    }

    public boolean ofTime() {
        return this != IDENTITY && !takesNumber();
    }

    /** Iceberg allows a few more, but its clients compare partitions of floats, UUIDs and bytes in ways that skip rows. */
    public boolean suits(Type type) {
        boolean time = type == Type.Primitive.TIMESTAMP || type == Type.Primitive.TIMESTAMPTZ;
        boolean dated = time || type == Type.Primitive.DATE;
        boolean divisible = type == Type.Primitive.INT
                || type == Type.Primitive.LONG
                || type == Type.Primitive.STRING
                || type instanceof Type.Decimal;
        return switch (this) {
            case IDENTITY -> divisible || dated || type == Type.Primitive.BOOLEAN;
            case YEAR, MONTH, DAY -> dated;
            case HOUR -> time;
            case BUCKET -> divisible || dated || type == Type.Primitive.UUID || type == Type.Primitive.BINARY;
            case TRUNCATE -> divisible;
        };
    }
}
