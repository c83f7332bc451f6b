package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SmallHeapTest {
    @Test
    void aFullCacheGivesWayToALargePage() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx200m",
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        InASmallHeap.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("62914560 bytes beside a smaller cache: true");
    }

    private record Block(int number) implements CacheKey {
        @Override
        public Origin origin() {
            return new Origin() {};
        }
    }

    static final class InASmallHeap {
        private InASmallHeap() {}

        public static void main(String[] arguments) {
            Scheduler scheduler = new SystemScheduler();
            ReadCache cache = new ReadCache(scheduler, 120 << 20);
            for (int block = 0; block < 1800; block++) {
                cache.put(new Block(block), new byte[1 << 16], 1 << 16);
            }
            byte[] page = ReadRoom.ofReader(scheduler).spend(60 << 20, () -> new byte[60 << 20]);
            System.out.println(page.length + " bytes beside a smaller cache: " + (cache.usedBytes() < 90 << 20));
        }
    }
}
