package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuffersTest {
    @Test
    void aBufferIsLongEnoughAndWastesAtMostAQuarter() {
        for (int length : new int[] {0, 100, 65_535, 65_536, 65_537, 1_000_000, 32 << 20, (32 << 20) + 1}) {
            assertThat(Buffers.take(length).length).isBetween(length, length + length / 4);
        }
    }

    @Test
    void aBufferThatWasGivenBackGoesToOneTaker() {
        byte[] first = Buffers.take(3_000_000);
        Buffers.giveBack(first);
        assertThat(Buffers.take(2_999_000)).isSameAs(first);
        assertThat(Buffers.take(2_999_000)).isNotSameAs(first);
    }
}
