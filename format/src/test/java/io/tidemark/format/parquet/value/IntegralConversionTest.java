package io.tidemark.format.parquet.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class IntegralConversionTest {
    @Test
    void aNumberIsOnlyEverRoundedDown() {
        Conversion toInt = new IntegralConversion(Kind.INT64, Type.Primitive.INT).rounding();
        Conversion toTime = new IntegralConversion(Kind.MILLIS, Type.Primitive.TIMESTAMPTZ).rounding();

        assertThat(valueOf(toInt, 1L << 40)).isEqualTo(Integer.MAX_VALUE);
        assertThatThrownBy(() -> valueOf(toInt, -(1L << 40))).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> valueOf(toTime, -(1L << 60))).isInstanceOf(ArithmeticException.class);
    }

    private static Object valueOf(Conversion conversion, long stored) {
        return conversion.value(
                ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(stored)
                        .array(),
                0,
                Long.BYTES);
    }
}
