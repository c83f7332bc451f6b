package io.tidemark.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
}
