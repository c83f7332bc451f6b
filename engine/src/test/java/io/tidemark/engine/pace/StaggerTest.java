package io.tidemark.engine.pace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StaggerTest {
    private final SteppingClock clock = new SteppingClock();
    private double saturatedUntilSeconds;
    private final Stagger stagger = new Stagger(clock, () -> clock.seconds() < saturatedUntilSeconds ? 1 : 0.1);

    @Test
    void tasksStartTogetherWhileTheRateIsAmple() {
        assertThat(stagger.run(() -> stagger.run(() -> stagger.run(clock::seconds))))
                .isZero();
    }

    @Test
    void aTaskWaitsForSpareRateAndTheNextForItsEffect() {
        saturatedUntilSeconds = 3;
        assertThat(stagger.run(() -> stagger.run(() -> stagger.run(clock::seconds))))
                .isBetween(3.5, 3.6);
    }

    @Test
    void aLoneTaskNeverWaitsEvenAfterOneThatFailed() {
        saturatedUntilSeconds = 100;
        assertThatThrownBy(() -> stagger.run(() -> Integer.parseInt("x"))).isInstanceOf(NumberFormatException.class);
        assertThat(stagger.run(clock::seconds)).isZero();
    }
}
