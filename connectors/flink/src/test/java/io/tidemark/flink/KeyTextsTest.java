package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.schema.Type;
import org.apache.flink.table.data.StringData;
import org.junit.jupiter.api.Test;

class KeyTextsTest {
    @Test
    void aKeyThatIsNotUtf8IsNotTakenForAnother() {
        assertThat(KeyTexts.ofFlinks(Type.Primitive.STRING, StringData.fromString("a\uFFFD")))
                .isEqualTo("a\uFFFD");
        assertThatThrownBy(() -> KeyTexts.ofFlinks(Type.Primitive.STRING, StringData.fromBytes(new byte[] {'a', -1})))
                .hasMessageContaining("not UTF-8");
    }
}
