package io.tidemark.format.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.variant.Variant;
import org.apache.parquet.variant.VariantJsonParser;
import org.junit.jupiter.api.Test;

class VariantsTest {
    private static final String JSON =
            "{\"a\":[1,-2.5,true,null,{}],\"b\":{\"c\":\"é \\\"x\\\"\"},\"n\":null,\"ref\":\"R1\",\"z\":100}";

    @Test
    void aFieldIsItsTextOrItsJson() throws IOException {
        String json = Variants.json(stored(JSON));
        assertThat(json).isEqualTo(JSON);
        assertThat(Stream.of("a", "b", "c", "n", "ref", "z").map(name -> Variants.field(json, name)))
                .containsExactly("[1,-2.5,true,null,{}]", "{\"c\":\"é \\\"x\\\"\"}", null, null, "R1", "100");
        assertThat(Variants.field("[\"ref\"]", "ref")).isNull();
    }

    @Test
    void shreddedPartsAreJoinedWithTheRest() throws IOException {
        Map<String, Object> stored = new HashMap<>(stored("{\"m\":1}"));
        stored.put(
                "typed_value",
                Map.of(
                        "missing", Map.of(),
                        "day", Map.of("typed_value", LocalDate.of(2027, 1, 2)),
                        "sums",
                                Map.of(
                                        "typed_value",
                                        List.of(Map.of("typed_value", new BigDecimal("10.50")), Map.of()))));
        assertThat(Variants.json(stored)).isEqualTo("{\"day\":\"2027-01-02\",\"m\":1,\"sums\":[10.5,null]}");
    }

    @Test
    void damagedBytesGiveJsonOrAnErrorInBoundedMemory() throws Exception {
        Map<String, byte[]> sound = stored(JSON);
        Variants.json(sound);
        Fuzz.run("variants", 5000, (fuzz, random) -> {
            Map<String, byte[]> damaged = new HashMap<>(sound);
            String part = random.nextInt(4) == 0 ? "metadata" : "value";
            damaged.put(part, Damage.of(sound.get(part), random));
            fuzz.read(error -> true, () -> {
                        try {
                            return Variants.json(damaged);
                        } catch (RuntimeException malformed) {
                            throw ErrorCode.DAMAGED.error("As a reader reports it", malformed);
                        }
                    })
                    .ifPresent(json -> Variants.field(json, "z"));
        });
    }

    private static Map<String, byte[]> stored(String json) throws IOException {
        Variant variant = VariantJsonParser.parseJson(json);
        return Map.of("metadata", bytesOf(variant.getMetadataBuffer()), "value", bytesOf(variant.getValueBuffer()));
    }

    private static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }
}
