package io.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HeapLeadTest {
    private static final long MIB = 1 << 20;

    private final HeapLead lead = new HeapLead(8192 * MIB);

    @Test
    void aHeapThatIsHardlyUsedGetsNoMoreMemory() {
        assertThat(stepsInMib(600, 2048)).isEmpty();
    }

    @Test
    void theLeadFollowsTheUseUpToTheHeapsEnd() {
        assertThat(stepsInMib(1024, 2048)).startsWith(2048, 2064).endsWith(3056).hasSize(64);
        assertThat(stepsInMib(1024, 2560)).isEmpty();
        assertThat(stepsInMib(2560, 2560)).startsWith(3072).endsWith(4592);
        assertThat(stepsInMib(8000, 8000)).startsWith(8000).endsWith(8176);
    }

    @Test
    void memoryThatWasGivenBackIsGotAgain() {
        stepsInMib(4096, 4096);

        assertThat(stepsInMib(100, 2048)).isEmpty();
        assertThat(stepsInMib(1024, 2048)).startsWith(2048);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aServerHasMemoryBeforeItsCollectorAsksForIt(@TempDir Path folder) {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                .workers(0)
                .serverHeapMib(4096)
                .serverJvmOptions(List.of("-Xms16m"))
                .build());
        try {
            LocalNode server = cluster.servers().getFirst();
            // In this order a heap that grows meanwhile cannot pass for a lead.
            Api.eventually().until(() -> backedBytes(server) > committedBytes(server) + 16 * MIB);
        } finally {
            cluster.down();
        }
    }

    private long[] stepsInMib(long used, long committed) {
        return LongStream.generate(() -> lead.nextStep(used * MIB, committed * MIB))
                .takeWhile(start -> start >= 0)
                .map(start -> start / MIB)
                .toArray();
    }

    private static long backedBytes(LocalNode node) throws IOException {
        String open = "/proc/" + node.pid() + "/fd";
        Process find = new ProcessBuilder(
                        "find", open, "-lname", "/memfd:java_heap*", "-exec", "stat", "-L", "-c", "%b", "{}", "+")
                .start();
        try (InputStream blocks = find.getInputStream()) {
            return 512
                    * new String(blocks.readAllBytes(), UTF_8)
                            .lines()
                            .mapToLong(Long::parseLong)
                            .max()
                            .orElse(0);
        }
    }

    private static double committedBytes(LocalNode node) throws IOException {
        try (InputStream metrics = URI.create(node.url() + "/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("jvm_memory_committed_bytes{area=\"heap\""))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .reduce(Double::sum)
                    .orElseThrow();
        }
    }
}
