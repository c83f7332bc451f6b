package io.tidemark.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineTest {
    @ParameterizedTest
    @CsvSource({"2,24576,1,1", "2,24576,3,4", "8,32768,3,4", "32,128000,3,4", "64,24576,1,1", "32,128000,3,100"})
    void heapsFitTheMemoryAndSlotsFitTheHeaps(int cores, long memoryMib, int servers, int workers) {
        ClusterOptions options = ClusterOptions.builder(Path.of("d"))
                .servers(servers)
                .workers(workers)
                .build();
        Machine machine = new Machine(cores, memoryMib);
        Machine.Share worker = machine.worker(options);
        assertThat(machine.server(options).heapMib() * servers + worker.heapMib() * workers)
                .isLessThanOrEqualTo(memoryMib * 6 / 10);
        assertThat(worker.slots()).isBetween(1, (int) Math.max(1, worker.heapMib() / 900));
    }

    @Test
    void pinnedWorkersShareTheirOwnCpus() {
        ClusterOptions options = ClusterOptions.builder(Path.of("d"))
                .workers(2)
                .workerCpus("0-4,9")
                .build();
        assertThat(new Machine(32, 128_000).worker(options).slots()).isEqualTo(3);
    }
}
