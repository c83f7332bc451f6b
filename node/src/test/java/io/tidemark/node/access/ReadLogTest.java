package io.tidemark.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadLogTest {
    @Test
    void manyReadsTakeTwoLinesAndAllAreCounted() {
        List<String> lines = new ArrayList<>();
        List<Runnable> later = new ArrayList<>();
        ReadLog log = new ReadLog(lines::add, later::add);
        ReadLog.Read read = new ReadLog.Read("ana", "host", "t", "/rows");

        IntStream.range(0, 20_000).parallel().forEach(_ -> log.note(read));
        later.removeFirst().run();
        log.note(read);
        later.removeFirst().run();

        String start = "ana at host reads table t through /rows, requests: ";
        assertThat(lines).containsExactly(start + 1, start + 19_999, start + 1);
    }

    @Test
    void aFlushWritesTheWaitingCountsOnce() {
        List<String> lines = new ArrayList<>();
        List<Runnable> later = new ArrayList<>();
        ReadLog log = new ReadLog(lines::add, later::add);
        ReadLog.Read read = new ReadLog.Read("ana", "host", "t", "/rows");
        String start = "ana at host reads table t through /rows, requests: ";
        IntStream.range(0, 5).forEach(_ -> log.note(read));

        log.flush();
        assertThat(lines).containsExactly(start + 1, start + 4);

        later.removeFirst().run();
        assertThat(lines).hasSize(2);
    }
}
