package io.tidemark.engine.ages;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Stopwatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SightingsTest {
    private final Stopwatch clock = new Stopwatch();
    private final Sightings sightings = new Sightings(clock);

    @Test
    void aBusyDayTakesFewSightingsAndNoInstantSeemsOlderThanItIs() {
        long last = Duration.ofDays(1).toSeconds();
        for (long instant = 1; instant <= last; instant++) {
            clock.sleep(Duration.ofSeconds(1));
            sightings.add(instant, Duration.ZERO);
        }
        for (long seconds = 0; seconds < last * 9 / 10; seconds += 1 + seconds / 7) {
            assertThat(last - sightings.lastOlderThan(Duration.ofSeconds(seconds)))
                    .isBetween(seconds, seconds + seconds / 20);
        }
        assertThat(sightings.agesInMillis()).hasSizeLessThan(1000);
    }

    @Test
    void evenlySpacedInstantsGrowOld() {
        int last = 1_000;
        for (long instant = 1; instant <= last; instant++) {
            clock.sleep(Duration.ofMinutes(5));
            sightings.add(instant, Duration.ZERO);
            sightings.agesInMillis();
        }
        assertThat(last - sightings.lastOlderThan(Duration.ofDays(1))).isBetween(288L, 302L);
    }

    @Test
    void anInstantIsAsOldAsTheOldestSightingOfItOrALaterOne() {
        sightings.add(5, Duration.ofMinutes(1));
        sightings.add(9, Duration.ZERO);
        sightings.add(7, Duration.ofHours(1));
        sightings.add(7, Duration.ZERO);
        assertThat(sightings.lastOlderThan(Duration.ofHours(1))).isEqualTo(7);
        assertThat(sightings.lastOlderThan(Duration.ofHours(2))).isZero();
    }
}
