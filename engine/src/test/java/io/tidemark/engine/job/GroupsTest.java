package io.tidemark.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupsTest {
    private static final int DAYS = 6;
    private static final int FILES_PER_DAY = 20;
    private static final int AT_ONCE = 12;

    @Test
    void workThatRunsAtOnceIsSpreadOverThePrefixesAndItsResultsAreInOrder() {
        List<Integer> files = IntStream.range(0, DAYS * FILES_PER_DAY).boxed().toList();
        Phaser rounds = new Phaser(AT_ONCE);
        AtomicIntegerArray byRoundAndDay = new AtomicIntegerArray(files.size() / AT_ONCE * DAYS);

        try (SystemScheduler scheduler = new SystemScheduler()) {
            assertThat(Groups.mapInterleaved(scheduler, files, AT_ONCE, file -> {
                        int round = rounds.arrive();
                        byRoundAndDay.incrementAndGet(round * DAYS + file / FILES_PER_DAY);
                        rounds.awaitAdvance(round);
                        return file;
                    }))
                    .isEqualTo(files);
        }

        assertThat(IntStream.range(0, byRoundAndDay.length()).map(byRoundAndDay::get))
                .containsOnly(AT_ONCE / DAYS);
    }

    @Test
    void scatteredWorkIsEvenOverTheDaysAtAnyMomentAndNeighboursComeFarApart() {
        List<Integer> groups = IntStream.range(0, 1875).boxed().toList();

        List<Integer> order = Groups.scattered(groups);

        assertThat(order).containsExactlyInAnyOrderElementsOf(groups);
        for (int from = 0; from + 200 <= order.size(); from++) {
            List<Integer> running = order.subList(from, from + 200);
            assertThat(running.stream()
                            .collect(Collectors.groupingBy(group -> group * 6 / groups.size()))
                            .values())
                    .hasSize(6)
                    .allMatch(ofADay -> ofADay.size() <= 40);
            assertThat(running).noneMatch(group -> group % 2 == 0 && running.contains(group + 1));
        }
    }
}
