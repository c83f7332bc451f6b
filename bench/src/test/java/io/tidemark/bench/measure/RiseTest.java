package io.tidemark.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RiseTest {
    private final SplittableRandom random = new SplittableRandom(7);

    @Test
    void tellsASmallRiseFromALargeOne() {
        assertThat(rise(40, 100, _ -> 1.05).verdict()).isEqualTo(Rise.Verdict.MET);
        assertThat(rise(40, 100, _ -> 1.4).verdict()).isEqualTo(Rise.Verdict.MISSED);
    }

    @Test
    void theIntervalMostlyHoldsTheTrueRise() {
        long holding = IntStream.range(0, 40)
                .mapToObj(_ -> rise(20, 100, _ -> 1.2))
                .filter(rise -> rise.low() <= 20 && 20 <= rise.high())
                .count();

        assertThat(holding).isGreaterThanOrEqualTo(35);
    }

    @Test
    void oneBadCycleLeavesItUndecidedThoughThePooledRiseIsSmall() {
        Rise rise = rise(120, 20, cycle -> cycle == 0 ? 5 : 0.7);

        assertThat(rise.percent()).isLessThan(20);
        assertThat(rise.verdict()).isEqualTo(Rise.Verdict.UNDECIDED);
    }

    @Test
    void fewCyclesOrFewSamplesDecideNothing() {
        assertThat(rise(19, 200, _ -> 1).verdict()).isEqualTo(Rise.Verdict.TOO_SHORT);
        assertThat(rise(40, 49, _ -> 1).verdict()).isEqualTo(Rise.Verdict.TOO_SHORT);
        assertThat(Rise.of(List.of()).verdict()).isEqualTo(Rise.Verdict.TOO_SHORT);
    }

    @Test
    void aPoolsP99IsThatOfItsCyclesRepeated() {
        long[] first = draw(170, 1);
        long[] second = draw(90, 1.5);
        long[] all = Stream.of(first, second, second)
                .flatMapToLong(LongStream::of)
                .sorted()
                .toArray();

        assertThat(new Pool(List.of(first, draw(50, 9), second)).p99(new int[] {1, 0, 2}) / 1e6)
                .isEqualTo(Latency.of(all).p99());
    }

    @Test
    void theControlComparesTheHalvesOfAnIdleWindow() {
        assertThat(new Rise.Cycle(new Window(10, 30), List.of(new Window(40, 90))).control())
                .isEqualTo(new Rise.Cycle(new Window(10, 20), List.of(new Window(20, 30))));
    }

    private Rise rise(int cycles, int samples, IntToDoubleFunction slowdownOfCycle) {
        return Rise.of(IntStream.range(0, cycles)
                .mapToObj(cycle ->
                        new Rise.Durations(draw(samples, 1), draw(samples, slowdownOfCycle.applyAsDouble(cycle))))
                .toList());
    }

    private long[] draw(int samples, double factor) {
        return LongStream.generate(() -> (long) (factor * (20e6 + 5e6 * random.nextExponential())))
                .limit(samples)
                .toArray();
    }
}
