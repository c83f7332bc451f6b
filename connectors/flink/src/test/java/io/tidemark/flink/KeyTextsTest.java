package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.table.data.StringData;
import org.junit.jupiter.api.Test;

class KeyTextsTest {
    @Test
    void aKeyThatIsNotUtf8IsNotTakenForAnother() {
        assertThat(KeyTexts.ofFlinks(Type.Primitive.STRING, StringData.fromString("a\uFFFD")))
                .isEqualTo("a\uFFFD");
        byte[] raw = {'a', -1};
        assertThat(KeyTexts.ofFlinks(Type.Primitive.STRING, StringData.fromBytes(raw)))
                .isEqualTo(RawText.orString(raw, 0, raw.length));
    }

    @Test
    void nestedKeysAreEqualJustIfTheirPartsAre() {
        Type type = Types.parseServed("struct<tags:list<string>,legs:map<string,long>>");
        List<Object> tags = List.of(
                List.of(),
                List.of(""),
                List.of("null"),
                Collections.singletonList(null),
                List.of("é", "b"),
                List.of("é', 'b"));
        assertThat(tags.stream().map(each -> KeyTexts.ofOurs(type, Map.of("tags", each))))
                .doesNotHaveDuplicates();

        TreeMap<String, Long> legs = new TreeMap<>(Map.of("a", 1L, "é", 2L));
        assertThat(KeyTexts.ofFlinks(type, FlinkValues.valueOf(type, Map.of("legs", legs))))
                .isEqualTo(KeyTexts.ofOurs(type, Map.of("legs", legs.descendingMap())))
                .isNotEqualTo(KeyTexts.ofOurs(type, Map.of("legs", Map.of("a", 2L, "é", 1L))));
    }
}
