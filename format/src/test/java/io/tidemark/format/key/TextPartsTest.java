package io.tidemark.format.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.RawText;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TextPartsTest {
    @Test
    void wordsAreRunsOfLettersMarksAndDigits() {
        assertThat(TextParts.of(TextFunction.WORDS_16, " o'brien_12b e\u0301—東京😀x²"))
                .containsExactly("o", "brien", "12b", "e\u0301", "東京", "x");
    }

    @Test
    void aTrigramIsThreeCodePoints() {
        assertThat(TextParts.of(TextFunction.TRIGRAMS, "aé😀 b")).containsExactly("aé😀", "é😀 ", "😀 b");
        assertThat(TextParts.of(TextFunction.TRIGRAMS, "é😀")).isEmpty();
    }

    @Test
    void bytesThatAreNotUtf8PartWordsAndHideNoTrigram() {
        // A cut character, a lone continuation, and an overlong A.
        byte[] bytes = HexFormat.of().parseHex("61e4b8" + "626364" + "80" + "65" + "c181" + "66");
        Object text = RawText.orString(bytes, 0, bytes.length);
        assertThat(TextParts.of(TextFunction.WORDS_16, text)).containsExactly("a", "bcd", "e", "f");
        assertThat(TextParts.of(TextFunction.TRIGRAMS, text)).contains("bcd");
    }
}
