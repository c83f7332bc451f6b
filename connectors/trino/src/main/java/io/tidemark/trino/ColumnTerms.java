package io.tidemark.trino;

import io.tidemark.connector.Field;
import io.tidemark.connector.Term;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergMetadataColumn;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.util.Map;
import java.util.Optional;

/** Names Trino's columns to Tidemark. */
final class ColumnTerms {
    static final String NESTED = "nested";

    private static final Map<Type, String> TYPES = Map.ofEntries(
            Map.entry(VarcharType.VARCHAR, "string"),
            Map.entry(BigintType.BIGINT, "long"),
            Map.entry(IntegerType.INTEGER, "int"),
            Map.entry(DoubleType.DOUBLE, "double"),
            Map.entry(RealType.REAL, "float"),
            Map.entry(BooleanType.BOOLEAN, "boolean"),
            Map.entry(DateType.DATE, "date"),
            Map.entry(TimestampType.TIMESTAMP_MICROS, "timestamp"),
            Map.entry(TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS, "timestamptz"),
            Map.entry(UuidType.UUID, "uuid"),
            Map.entry(VarbinaryType.VARBINARY, "binary"));

    private ColumnTerms() {}

    /** Empty for a column such as {@code $path}, and for a type that Tidemark lacks. */
    static Optional<Term> of(IcebergColumnHandle column) {
        if (column.getBaseColumn().isMergeRowIdColumn() || IcebergMetadataColumn.isMetadataColumnId(column.getId())) {
            return Optional.empty();
        }
        return Optional.ofNullable(
                        switch (column.getType()) {
                            case DecimalType decimal ->
                                "decimal(" + decimal.getPrecision() + "," + decimal.getScale() + ")";
                            case RowType _, ArrayType _, MapType _ -> NESTED;
                            default -> TYPES.get(column.getType());
                        })
                .map(type -> new Term(Field.iceberg(column.getId()), type));
    }
}
