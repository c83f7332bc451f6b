package io.tidemark.engine.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Retention;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another server has a heap for twelve new files. */
class FileRoomTest {
    private static final String LAKE = "s3://lake/";
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());

    private volatile long heapBytes = 48 << 10;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create(LAKE)), List.of());
    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 0),
            (_, message, _) -> handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final Server server = new Server(node, "server", policy, new Membership() {
        @Override
        public long smallestServerHeapBytes() {
            return heapBytes;
        }
    });
    private final NewPartitions partitions = new NewPartitions(node, server, policy);

    @BeforeEach
    void start() {
        server.start();
        List.of("a", "b").forEach(name -> server.createTable(new TableDefinition(name, SCHEMA, Retention.DEFAULT)));
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void aTakeInIsCountedAgainstTheCaches() {
        Heap heap = scheduler.heap();
        long bytes = heap.sizeOf(HeapAccount.ALL);
        FileRoom room = new FileRoom(heap, () -> bytes, List::of);
        ReadCache cache = new ReadCache(scheduler, bytes / 3);
        cache.put(() -> new TablePaths("t"), "footers", bytes / 4);
        assertThat(cache.usedBytes()).isPositive();

        long during = room.during(room.mostFiles() * 4 / 3, cache::usedBytes);
        room.fitCaches();

        assertThat(during).isZero();
    }

    @Test
    void theFilesOfOtherTablesCountAndARepeatKeepsItsInstant() {
        assertThatThrownBy(() -> commit("a", 13))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
                .hasMessageContaining("the limit is 12 files");
        long instant = commit("a", 12);
        assertThat(commit("a", 12)).isEqualTo(instant);
        assertThatThrownBy(() -> commit("b", 9)).hasMessageContainingAll("the limit is 8 files", "hold 12 files");
        commit("b", 8);
    }

    @Test
    void longPathsTakeMoreRoom() {
        String folder = LAKE + "x".repeat(900) + "/";
        assertThatThrownBy(() -> commit("a", folder, 3))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
                .hasMessageContainingAll("3 more files", "count as 15", "the limit is 12 files");
        commit("a", folder, 2);

        IntStream.range(0, 3000).forEach(i -> store.put(folder + i + ".parquet", new byte[1]));
        FileRoom room = new FileRoom(new Heap(1 << 30), () -> 12 << 20, List::of);
        assertThat(room.mostFiles()).isGreaterThan(3000);
        assertThatThrownBy(() -> room.listing(store, scheduler).list(folder, Integer.MAX_VALUE))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    }

    @Test
    void aTableOfLongPathsLeavesLessRoom() {
        heapBytes = 64 << 20;
        long before = server.fileRoom().mostFiles();
        commit("a", LAKE + "x".repeat(900) + "/", 1000);
        assertThat(before - server.fileRoom().mostFiles()).isBetween(1600L, 1700L);
    }

    @Test
    void aHugeFolderIsNotListedWhole() {
        IntStream.range(0, 3000).forEach(i -> store.put(LAKE + "huge/" + i + ".parquet", new byte[1]));
        assertThatThrownBy(() -> partitions.filesAt(LAKE + "huge/"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
                .hasMessageContaining("over 1000 files");
    }

    @Test
    void takeInsThatRunAtOnceShareTheRoom() {
        FileRoom room = new FileRoom(new Heap(1 << 30), () -> 8L << 30, List::of);
        assertThat(room.mostFiles()).isGreaterThan(8 * 240_000);
        assertThatThrownBy(() -> room.during(1_500_000, () -> room.during(1_500_000, () -> true)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(room.during(1_500_000, () -> room.during(240_000, () -> true)))
                .isTrue();
    }

    private long commit(String table, int count) {
        return commit(table, LAKE + table + "/", count);
    }

    private long commit(String table, String folder, int count) {
        List<String> files =
                IntStream.range(0, count).mapToObj(i -> folder + i + ".parquet").toList();
        for (String file : files) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
            writer.write(new Object[] {1L});
            writer.finish(file);
            store.put(file, bytes.toByteArray());
        }
        return server.execute(
                table, partitions.resolve(server.table(table), new Commit("of " + count, List.of(), files, false)));
    }

    private byte[] handle(byte[] message) {
        return server.handle(message);
    }
}
