package io.tidemark.format.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionVectorTest {
    private static final DeletionVector SOME =
            DeletionVector.of(new int[] {0, 7, Integer.MAX_VALUE}, new long[] {9, 5, 1L << 40});

    @Test
    void killsARowFromItsInstantOn() {
        assertThat(SOME.kills(7, 4)).isFalse();
        assertThat(SOME.kills(7, 5)).isTrue();
        assertThat(SOME.kills(6, Long.MAX_VALUE)).isFalse();
        assertThat(SOME.deadAt(9).toArray()).containsExactly(0, 7);
    }

    @Test
    void unionKeepsTheEarlierInstant() {
        DeletionVector other = DeletionVector.of(new int[] {0, 3, 7}, new long[] {2, 8, 6});
        for (DeletionVector united : List.of(SOME.union(other), other.union(SOME))) {
            assertThat(united.size()).isEqualTo(4);
            assertThat(united.deadAt(5).toArray()).containsExactly(0, 7);
            assertThat(united.deadAt(1L << 40).toArray()).containsExactly(0, 3, 7, Integer.MAX_VALUE);
        }
    }

    @Test
    void survivesEncoding() {
        DeletionVector decoded = DeletionVector.decode(SOME.encode(), "pack");
        for (long instant : new long[] {4, 5, 9, (1L << 40) - 1, 1L << 40}) {
            assertThat(decoded.deadAt(instant).toArray())
                    .isEqualTo(SOME.deadAt(instant).toArray());
        }
        assertThat(DeletionVector.decode(DeletionVector.EMPTY.encode(), "pack").size())
                .isZero();
    }

    @Test
    void everyChangedByteIsNoticed() {
        for (int i = 0; i < SOME.encode().length; i++) {
            byte[] bytes = SOME.encode();
            bytes[i] ^= 1;
            assertThatThrownBy(() -> DeletionVector.decode(bytes, "pack"))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("pack");
        }
    }
}
