package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored runs outlive releases, so any change to these bytes needs a new format version. */
class RunBytesTest {
    @Test
    void sortedLayout() {
        assertThat(shardOfFourRows(Layout.SORTED))
                .isEqualTo("0300034001048003010402c90000000053573141203141413241410000000000000000000000000000000054"
                        + "4d524e01000001000000040000002b000000d54aaaca00000000030000000000000008000000535731412032"
                        + "4141370000009e3e5d82");
    }

    @Test
    void hashLayout() {
        assertThat(shardOfFourRows(Layout.HASH))
                .isEqualTo("edd968a01b1c2f00000000000000000000004076577987ab3b426e78e78f04029c0000000000000000544d52"
                        + "4e010100010000000400000029000000014d82980000000002000000060000000c0000001c1ba068d9edaf48"
                        + "fa11a9d73b000000d9471984");
    }

    private static String shardOfFourRows(Layout layout) {
        RunBuilder builder = new RunBuilder(layout);
        builder.add(RunFixture.batch(Stream.of("SW1A 2AA", "", "SW1A 1AA", "SW1A 2AA")
                .map(key -> key.getBytes(StandardCharsets.UTF_8))
                .toList()));
        return HexFormat.of().formatHex(builder.finish().bytes());
    }
}
