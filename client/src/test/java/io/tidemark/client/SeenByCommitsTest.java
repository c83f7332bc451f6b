package io.tidemark.client;

import static io.tidemark.client.FakeServer.error;
import static io.tidemark.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** What a commit of files says that it has seen. The server's nth look at the table gives instant n. */
class SeenByCommitsTest {
    private static final List<String> FILES = List.of("s3://lake/a.parquet");
    private static final HttpHandler DONE = reply(200, "{\"instant\":70}");

    @Test
    void aClientThatKnowsTheTableSendsNothingButTheCommit() throws IOException {
        with(DONE, (server, table) -> {
            table.register("b", FILES);
            table.register("c", FILES);

            assertThat(server.seen).containsExactly("t:1", "t:70", "t:70");
            assertThat(table.spec().instant()).as("looks").isEqualTo(2);
        });
    }

    @Test
    void aRepeatLooksAgain() throws IOException {
        with(error(ErrorCode.UNAVAILABLE), (server, table) -> {
            assertThat(table.register("b", FILES).instantOrThrow()).isEqualTo(70);

            assertThat(server.seen).containsExactly("t:1", "t:70", "t:2");
        });
    }

    @Test
    void soDoesANewTryAfterARejection() throws IOException {
        with(error(ErrorCode.INVALID), (server, table) -> {
            assertThatThrownBy(() -> table.register("b", FILES)).isInstanceOf(TidemarkException.class);

            table.register("b", FILES);

            assertThat(table.spec().instant()).as("looks").isEqualTo(3);
        });
    }

    @Test
    void aTableThatWasMadeAgainBeforeTheCallGetsTheCommit() throws IOException {
        with(error(ErrorCode.NOT_FOUND), (server, table) -> {
            server.replacesTable = true;

            assertThat(table.register("b", FILES).instantOrThrow()).isEqualTo(70);

            assertThat(server.seen).containsExactly("t:1", "t:70", "table-2:2");
        });
    }

    @Test
    void butNotAfterAnAttemptThatTheEarlierTableMayHaveTaken() throws IOException {
        try (FakeServer server = new FakeServer(DONE, error(ErrorCode.UNAVAILABLE), error(ErrorCode.NOT_FOUND));
                TidemarkClient client =
                        TidemarkClient.builder(List.of(server.url())).build()) {
            client.table("t").register("a", FILES);
            server.replacesTable = true;

            assertThat(client.table("t").register("b", FILES)).isInstanceOf(CommitOutcome.Unknown.class);

            assertThat(server.seen).containsExactly("t:1", "t:70", "t:2");
        }
    }

    /** The test begins after a look and a first commit. */
    private static void with(HttpHandler secondReply, BiConsumer<FakeServer, Table> test) throws IOException {
        try (FakeServer server = new FakeServer(DONE, secondReply, DONE);
                TidemarkClient client =
                        TidemarkClient.builder(List.of(server.url())).build()) {
            Table table = client.table("t");
            table.spec();
            table.register("a", FILES);
            test.accept(server, table);
        }
    }
}
