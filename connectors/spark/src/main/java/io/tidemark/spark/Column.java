package io.tidemark.spark;

import io.tidemark.connector.Field;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;

/**
 * A column, or a part of one, as the query sees it.
 *
 * @param type in Tidemark's names
 * @param children a struct's fields in Spark's order, a list's element, or a map's key and value
 */
record Column(Field field, String type, DataType sparkType, List<Column> children) {
    static final String UNSUPPORTED = "unsupported";
    static final String UUID = "uuid";
    private static final String NESTED = "nested";
    private static final Map<DataType, String> NAMES = Map.ofEntries(
            Map.entry(DataTypes.ByteType, "int"),
            Map.entry(DataTypes.ShortType, "int"),
            Map.entry(DataTypes.IntegerType, "int"),
            Map.entry(DataTypes.LongType, "long"),
            Map.entry(DataTypes.FloatType, "float"),
            Map.entry(DataTypes.DoubleType, "double"),
            Map.entry(DataTypes.BooleanType, "boolean"),
            Map.entry(DataTypes.DateType, "date"),
            Map.entry(DataTypes.TimestampType, "timestamptz"),
            Map.entry(DataTypes.TimestampNTZType, "timestamp"),
            Map.entry(DataTypes.BinaryType, "binary"));

    static Column of(Field field, DataType type, List<Column> children) {
        return new Column(field, children.isEmpty() ? nameOf(type) : NESTED, type, children);
    }

    /** One whose values Tidemark lacks, or may read otherwise than Spark. */
    static Column unsupported(Field field, DataType type) {
        return new Column(field, UNSUPPORTED, type, List.of());
    }

    private static String nameOf(DataType type) {
        if (type instanceof DecimalType decimal) {
            return "decimal(" + decimal.precision() + "," + decimal.scale() + ")";
        }
        return type instanceof StringType ? "string" : NAMES.getOrDefault(type, UNSUPPORTED);
    }

    boolean canBeServed() {
        return !type.equals(UNSUPPORTED) && children.stream().allMatch(Column::canBeServed);
    }

    Stream<Column> leaves() {
        return children.isEmpty() ? Stream.of(this) : children.stream().flatMap(Column::leaves);
    }

    /** An index compares text by its bytes. */
    static boolean comparesAsIndexed(DataType type) {
        return type instanceof StringType text
                ? text.isUTF8BinaryCollation()
                : !nameOf(type).equals(UNSUPPORTED);
    }
}
