package io.tidemark.engine.settling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyDigest;
import org.junit.jupiter.api.Test;

class HotKeysTest {
    private static final KeyDigest KEY = new KeyDigest(1, 1);

    private final HotKeys hot = new HotKeys(1);

    @Test
    void aWriteIsAFloorOnceItIsSettled() {
        hot.note(KEY, 10, 1000, 2, 5);

        assertThat(hot.floorOf(KEY, 9)).isZero();
        assertThat(hot.floorOf(KEY, 10)).isEqualTo(1000);
        assertThat(hot.floorOf(new KeyDigest(2, 1), 10)).isZero();
    }

    @Test
    void lostRoundsLeaveTheFloorThatWasBefore() {
        hot.note(KEY, 10, 1000, 2, 5);
        hot.note(KEY, 30, 3000, 2, 12);
        hot.note(KEY, 20, 2000, 2, 12);

        assertThat(hot.floorOf(KEY, 12)).isEqualTo(1000);
        assertThat(hot.floorOf(KEY, 25)).isEqualTo(2000);
    }

    @Test
    void aCrowdOfLightKeysLeavesAHeavyOne() {
        hot.note(KEY, 10, 1000, 500, 5);
        for (int other = 2; other < 10_000; other++) {
            hot.note(new KeyDigest(other, other), 10, other, 2, 5);
        }

        assertThat(hot.floorOf(KEY, 10)).isEqualTo(1000);
        assertThat(hot.floorOf(new KeyDigest(9999, 9999), 10)).isEqualTo(9999);
    }
}
