package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.SystemScheduler;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests queue for memory that the test holds, so only their callers' leaving can take them out of that queue. */
class LeavingCallersTest {
    private static final int ROWS = 50_000;
    private static final Heap HEAP = Heap.OF_PROCESS;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @AutoClose
    private TestCluster cluster;

    private List<Api> tables;

    @BeforeEach
    void start(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        Api first = cluster.start("both").createTable("t", "'key': ['id']", "id long", "status int", "depot int");
        first.write(rows("id,status,depot", ",0,0"));
        tables = List.of(first, new Api(cluster.start("server", Map.of()).url()).table("t"));
    }

    @Test
    void aQueryLeavesTheQueueWithItsCaller() throws IOException {
        Api table = tables.getFirst();
        table.buildIndex("depot", "depot");
        try (Heap.Claim others = HEAP.claim(HeapAccount.LARGE_READS)) {
            others.set(HEAP.sizeOf(HeapAccount.LARGE_READS));
            String query =
                    "{'where': {'column': 'depot', 'equals': 0}, 'order_by': [{'column': 'status'}], 'limit': 1}";
            try (var _ = send(table, "/query", query)) {
                Api.eventually().until(() -> HEAP.waiting() == 1);
            }

            awaitAnEmptyQueue();
        }
    }

    /** One of the two servers forwards it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anUpdateLeavesTheQueueWithItsLastCallerAndChangesNothing(int server) throws IOException {
        Api table = tables.get(server);
        Api.Reply part = table.upload("updates", rows("id,status", ",1"));
        String commit =
                "{'request_id': 'job', 'parts': ['" + part.ok().get("part").asText() + "']}";
        try (ReadRoom lead = ReadRoom.patientIn(scheduler, HeapAccount.MERGED_WRITES);
                Heap.Claim others = HEAP.claim(HeapAccount.MERGED_WRITES)) {
            others.set(2 * HEAP.sizeOf(HeapAccount.MERGED_WRITES));
            lead.take(1 << 20);
            try (var _ = send(table, "/commits", commit);
                    var _ = send(tables.get(1 - server), "/commits", commit)) {
                Api.eventually().until(() -> HEAP.waiting() > 0);
                table.get("/rows?limit=1").ok();
                assertThat(HEAP.waiting())
                        .as("the repeat waits for its first copy")
                        .isOne();
            }

            awaitAnEmptyQueue();
        }

        assertThat(updatedRows(table)).isZero();
        table.commit("job", part).ok();
        assertThat(updatedRows(table)).isEqualTo(ROWS);
    }

    /** A queue that stands still gives up by itself only after 30 s. */
    private static void awaitAnEmptyQueue() {
        Api.eventually().atMost(Duration.ofSeconds(25)).until(() -> HEAP.waiting() == 0);
    }

    private static long updatedRows(Api table) {
        return table.post("/query", "{'scan': true, 'count': true, 'where': {'column': 'status', 'equals': 1}}")
                .ok()
                .get("count")
                .asLong();
    }

    private static String rows(String header, String rest) {
        return IntStream.range(0, ROWS).mapToObj(id -> id + rest).collect(Collectors.joining("\n", header + "\n", ""));
    }

    private static Socket send(Api table, String path, String json) throws IOException {
        URI uri = URI.create(table.url() + path);
        Socket caller = new Socket(uri.getHost(), uri.getPort());
        caller.getOutputStream()
                .write("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(uri.getPath(), uri.getAuthority(), json.length(), json.replace('\'', '"'))
                        .getBytes(StandardCharsets.UTF_8));
        return caller;
    }
}
