package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ThreadStartsTest {
    private final ManualClock clock = new ManualClock();
    private final Queue<Runnable> timer = new ArrayDeque<>();
    private final ThreadStarts starts = new ThreadStarts(clock::nanoTime, (delay, work) -> timer.add(work));
    private final List<Integer> done = new ArrayList<>();
    private int freeThreads;

    private final Executor pool = work -> {
        if (freeThreads == 0) {
            throw new OutOfMemoryError("unable to create native thread");
        }
        freeThreads--;
        work.run();
    };

    @Test
    void workThatGetsNoThreadRunsOnceAndInOrderWhenThereIsOne() {
        List.of(1, 2, 3).forEach(number -> starts.start(pool, () -> done.add(number)));
        timer.remove().run();
        assertThat(done).isEmpty();

        freeThreads = 2;
        timer.remove().run();
        assertThat(done).containsExactly(1, 2);

        freeThreads = 5;
        timer.remove().run();
        assertThat(done).containsExactly(1, 2, 3);
        assertThat(timer).isEmpty();
    }

    @Test
    void aLackOfThreadsThatLastsIsReported() {
        starts.start(pool, () -> done.add(1));
        clock.nowNanos += ThreadStarts.PATIENCE.toNanos();

        assertThatThrownBy(timer.remove()::run).isInstanceOf(OutOfMemoryError.class);
    }
}
