package io.tidemark.format.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Allowance;
import io.tidemark.format.schema.RawText;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnJre;

class TextFunctionTest {
    @Test
    @EnabledOnJre(versions = 25, disabledReason = "Another JDK has another version of Unicode")
    void theTablesAreThoseOfUnicode16() {
        TextMapper upper = new TextMapper(List.of(TextFunction.UPPER_16), Allowance.CLAIMED);
        TextMapper lower = new TextMapper(List.of(TextFunction.LOWER_16), Allowance.CLAIMED);
        TextMapper noSpaces = new TextMapper(List.of(TextFunction.NO_SPACES_16), Allowance.CLAIMED);
        Pattern space = Pattern.compile("\\p{IsWhite_Space}");
        assertThat(IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                        .filter(point -> Character.getType(point) != Character.SURROGATE)
                        .mapToObj(Character::toString)
                        .filter(text -> !upper.apply(text).equals(text.toUpperCase(Locale.ROOT))
                                || !lower.apply(text).equals(text.toLowerCase(Locale.ROOT))
                                || !noSpaces.apply(text)
                                        .equals(space.matcher(text).replaceAll(""))))
                .containsExactly("ς");
    }

    @Test
    void everySigmaIsAlikeSoThatAPrefixStaysOne() {
        TextMapper lower = new TextMapper(List.of(TextFunction.LOWER_16), Allowance.CLAIMED);
        assertThat(lower.apply("ΟΔΟΣ")).isEqualTo(lower.apply("οδος"));
        assertThat((String) lower.apply("ΟΔΟΣΤΡΩΜΑ")).startsWith((String) lower.apply("ΟΔΟΣ"));
    }

    @Test
    void functionsNestAndMayLengthenText() {
        TextMapper nested = new TextMapper(
                List.of(TextFunction.UPPER_16, TextFunction.NO_SPACES_16, TextFunction.LOWER_16), Allowance.CLAIMED);
        assertThat(nested.apply(" Große\u00A0Straße\t1 ")).isEqualTo("grossestrasse1");
        assertThat(nested.apply(" ")).isEqualTo("");
    }

    @Test
    void bytesThatAreNotUtf8StayAsTheyAre() {
        byte[] raw = HexFormat.of().parseHex("61e9c3a9e28261c1a1ff80f09090");
        Object upper = new TextMapper(List.of(TextFunction.UPPER_16), Allowance.CLAIMED)
                .apply(RawText.orString(raw, 0, raw.length));
        assertThat(HexFormat.of().formatHex(RawText.bytesOf(upper))).isEqualTo("41e9c389e28241c1a1ff80f09090");
    }
}
