package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MappingAllowanceTest {
    @Test
    void aDayOfLookupsMapsUnderAHundredthOfAHugeTable() {
        MappingAllowance allowance = new MappingAllowance();
        int files = 0;
        int atOnce = 0;
        for (long nanos = 0; nanos < Duration.ofDays(1).toNanos(); files++) {
            atOnce += nanos == 0 ? 1 : 0;
            nanos += allowance.pauseAfter(500_000_000, nanos).toNanos();
        }
        assertThat(atOnce).isBetween(10, 20);
        assertThat(files).isBetween(1000, 240_000 / 100);
    }
}
