package io.tidemark.format.text;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidemark.format.schema.Type.ListOf;
import io.tidemark.format.schema.Type.MapOf;
import io.tidemark.format.schema.Type.Primitive;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** A type as an Arrow schema spells it: its kind, and where the builder has put its details. */
record ArrowType(byte kind, int at) {
    static ArrowType of(io.tidemark.format.schema.Type type, FlatBufferBuilder out) {
        if (type instanceof Primitive primitive) {
            return switch (primitive) {
                case STRING -> plain(Type.Utf8, out);
                case BINARY -> plain(Type.Binary, out);
                case BOOLEAN -> plain(Type.Bool, out);
                case INT -> new ArrowType(Type.Int, Int.createInt(out, Integer.SIZE, true));
                case LONG -> new ArrowType(Type.Int, Int.createInt(out, Long.SIZE, true));
                case FLOAT ->
                    new ArrowType(Type.FloatingPoint, FloatingPoint.createFloatingPoint(out, Precision.SINGLE));
                case DOUBLE ->
                    new ArrowType(Type.FloatingPoint, FloatingPoint.createFloatingPoint(out, Precision.DOUBLE));
                case DATE -> new ArrowType(Type.Date, Date.createDate(out, DateUnit.DAY));
                case TIMESTAMP ->
                    new ArrowType(Type.Timestamp, Timestamp.createTimestamp(out, TimeUnit.MICROSECOND, 0));
                case TIMESTAMPTZ ->
                    new ArrowType(
                            Type.Timestamp,
                            Timestamp.createTimestamp(out, TimeUnit.MICROSECOND, out.createString("UTC")));
                case UUID ->
                    new ArrowType(Type.FixedSizeBinary, FixedSizeBinary.createFixedSizeBinary(out, 2 * Long.BYTES));
            };
        }
        if (type instanceof io.tidemark.format.schema.Type.Decimal decimal) {
            return new ArrowType(
                    Type.Decimal, Decimal.createDecimal(out, decimal.precision(), decimal.scale(), 2 * Long.SIZE));
        }
        return plain(type instanceof ListOf ? Type.List : type instanceof MapOf ? Type.Map : Type.Struct_, out);
    }

    private static ArrowType plain(byte kind, FlatBufferBuilder out) {
        out.startTable(0);
        return new ArrowType(kind, out.endTable());
    }
}
