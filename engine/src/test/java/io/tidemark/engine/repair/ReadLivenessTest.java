package io.tidemark.engine.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.FolderStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadLivenessTest {
    private static final String PACK = "a.vectors";

    static final class InASmallHeap {
        private InASmallHeap() {}

        public static void main(String[] arguments) {
            Slice vector = new Slice(PACK, Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
            try (SystemScheduler scheduler = new SystemScheduler()) {
                NodeContext node = new NodeContext(
                        scheduler,
                        new FolderStore(Path.of(arguments[0])),
                        new ReadCache(scheduler, 0),
                        (_, _, _) -> new byte[0],
                        new SimpleMeterRegistry(),
                        Settings.DEFAULT);
                System.out.println("Sound: " + new ReadLiveness(List.of(), List.of(), List.of(vector)).run(node));
            }
        }
    }

    @Test
    void aVectorIsCheckedInAHeapThatCannotHoldIt(@TempDir Path root) throws IOException {
        int rows = 5 << 20;
        DeletionVector vector = DeletionVector.of(
                IntStream.range(0, rows).toArray(),
                new Random(1).longs(rows, 1, 1L << 60).toArray());
        assertThat(vector.memoryBytes()).isGreaterThan(32 << 20);
        VectorPack pack = new VectorPack(PACK);
        Slice slice = pack.add(vector);
        pack.write(new FolderStore(root));

        Process checker = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        InASmallHeap.class.getName(),
                        root.toString(),
                        String.valueOf(slice.offset()),
                        String.valueOf(slice.length()))
                .redirectErrorStream(true)
                .start();

        assertThat(new String(checker.getInputStream().readAllBytes(), UTF_8)).contains("Sound: true");
    }
}
