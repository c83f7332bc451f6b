package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MappingAllowanceTest {
    @Test
    void aDayOfLookupsMapsUnderAHundredthOfAHugeTable() {
        MappingAllowance allowance = new MappingAllowance();
        int files = 0;

        for (long nanos = 0; nanos < Duration.ofDays(1).toNanos(); files++) {

            nanos += allowance
                    .pauseAfter(500_000_000, 240_000 * 500_000_000L, nanos)
                    .toNanos();
        }

        assertThat(files).isBetween(1000, 240_000 / 100);
    }

    @Test
    void aSmallTableIsMappedAtOnceButNotEachRewriteOfIt() {
        MappingAllowance allowance = new MappingAllowance();
        for (int file = 0; file < 8; file++) {
            assertThat(allowance.pauseAfter(1 << 29, 4L << 30, 0)).isZero();
        }
        assertThat(allowance.pauseAfter(1 << 29, 4L << 30, 0)).isPositive();
    }
}
