package io.tidemark.client;

import static io.tidemark.client.FakeServer.cut;
import static io.tidemark.client.FakeServer.error;
import static io.tidemark.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final HttpHandler DONE = reply(200, "{\"instant\":7}");
    private static final String ROWS_START =
            "{\"instant\":7,\"columns\":[{\"name\":\"a\",\"type\":\"long\"}],\"rows\":[";

    private final List<AutoCloseable> opened = new ArrayList<>();

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }

    @Test
    void anUnknownOutcomeIsRepeatedUnderTheSameRequestId() throws IOException {
        FakeServer server = server(error(ErrorCode.UNAVAILABLE), cut("{\"inst"), reply(502, "{}"), DONE);
        assertThat(table(server.url()).commit("r1", List.of("p"))).isEqualTo(new CommitOutcome.Done(7));
        assertThat(server.bodies).hasSize(4).containsOnly("{\"parts\":[\"p\"],\"request_id\":\"r1\"}");
    }

    @Test
    void eachOutcomeHasItsOwnValue() throws IOException {
        assertThat(commit(error(ErrorCode.REFUSED))).isEqualTo(new CommitOutcome.Refused("because"));
        assertThat(commit(error(ErrorCode.EXPIRED))).isEqualTo(new CommitOutcome.Expired("because"));
        assertThat(commit(error(ErrorCode.INTERNAL))).isEqualTo(new CommitOutcome.Unknown("r1", "because"));
        assertThatThrownBy(() -> commit(error(ErrorCode.INVALID)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);

        URI overloaded = server(error(ErrorCode.UNAVAILABLE)).url();
        TidemarkClient impatient = open(TidemarkClient.builder(List.of(overloaded))
                .patience(Duration.ofMillis(300))
                .build());
        assertThat(impatient.table("t").commit("r1", List.of("p"))).isInstanceOf(CommitOutcome.Unknown.class);
    }

    @Test
    void anErrorAfterALostAttemptLeavesTheOutcomeUnknown() throws IOException {
        assertThat(commit(cut("{"), error(ErrorCode.UNAUTHORIZED))).isInstanceOf(CommitOutcome.Unknown.class);
    }

    @Test
    void commitsLeaveAFrozenServer() throws IOException {
        // The kernel accepts its connections, and nothing ever reads them.
        ServerSocket frozen = open(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        Table table = table(
                URI.create("http://127.0.0.1:" + frozen.getLocalPort()),
                server(DONE).url());
        for (int i = 0; i < 10; i++) {
            assertThat(table.commit("r" + i, List.of("p"))).isEqualTo(new CommitOutcome.Done(7));
        }
    }

    @Test
    void aReadLeavesAServerThatFreezesInTheMiddleOfItsRows() throws IOException {
        String start = ROWS_START + "{\"a\":1},";
        FakeServer frozen = server(FakeServer.freezeAfter(start));
        frozen.health = FakeServer.freezeAfter("{");
        Table table = table(
                frozen.url(),
                server(reply(200, start + "{\"a\":2}],\"stats\":{}}")).url());
        long startNanos = System.nanoTime();
        for (int turn = 0; turn < 2; turn++) {
            assertThat(table.scan().toList()).containsExactly(new Object[] {1L}, new Object[] {2L});
        }
        assertThat(frozen.bodies).hasSize(1);
        // A server that has no rival gets 10 s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(9));
    }

    @Test
    void aReadEndsThoughEachServerIsTooBusyForProbesWhileItWorksOnIt() throws IOException {
        AtomicInteger busyPort = new AtomicInteger();
        AtomicReference<CountDownLatch> missed = new AtomicReference<>();
        HttpHandler rows = exchange -> {
            CountDownLatch probes = new CountDownLatch(3);
            missed.set(probes);
            busyPort.set(exchange.getLocalAddress().getPort());
            FakeServer.send(exchange, 200, ROWS_START + "{\"a\":1},");
            try (exchange) {
                probes.await();
                exchange.getResponseBody().write("{\"a\":2}],\"stats\":{}}".getBytes(StandardCharsets.UTF_8));
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        };
        List<FakeServer> servers = List.of(server(rows), server(rows));
        servers.forEach(server -> server.health = exchange -> {
            if (busyPort.get() == server.url().getPort()) {
                missed.get().countDown();
                FakeServer.freezeAfter("{").handle(exchange);
            }
            reply(200, "{}").handle(exchange);
        });

        assertThat(table(servers.get(0).url(), servers.get(1).url()).scan().toList())
                .containsExactly(new Object[] {1L}, new Object[] {2L});
    }

    @Test
    void aSlowRequestOnALiveServerIsNotSentTwice() throws IOException {
        HttpHandler slow = exchange -> {
            LockSupport.parkNanos(Duration.ofMillis(1500).toNanos());
            DONE.handle(exchange);
        };
        FakeServer first = server(slow);
        FakeServer second = server(slow);
        assertThat(table(first.url(), second.url()).compact()).isEqualTo(7);
        assertThat(first.bodies.size() + second.bodies.size()).isEqualTo(1);
    }

    @Test
    void aDropThatTripsOverItsOwnLostAttemptSucceeds() throws IOException {
        table(server(cut("{"), error(ErrorCode.NOT_FOUND)).url()).drop();
        assertThatThrownBy(table(server(error(ErrorCode.NOT_FOUND)).url())::drop)
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    @Test
    void rowsThatAreCutShortNeverJustEnd() throws IOException {
        for (String sent : List.of("{\"a\":1}", "{\"a\":1},{\"a\":2", "{\"a\":1}]", "{\"a\":1}],\"stats\":{}")) {
            for (HttpHandler ending : List.of(cut(ROWS_START + sent), reply(200, ROWS_START + sent))) {
                TidemarkClient client =
                        open(TidemarkClient.builder(List.of(server(ending).url()))
                                .patience(Duration.ofMillis(300))
                                .build());
                assertThatThrownBy(() -> client.table("t").scan().toList())
                        .as(sent)
                        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            }
        }
        Table table = table(server(cut("a\r\n1\r\n")).url());
        assertThatThrownBy(() -> table.download(Read.latest(), "text/csv").transferTo(OutputStream.nullOutputStream()))
                .hasMessageContaining("cut short");
    }

    @Test
    void aReadThatFailsBeforeItsFirstRowIsRepeatedUnseen() throws IOException {
        String whole = ROWS_START + "{\"a\":1},{\"a\":null}],\"stats\":{\"index_reads\":2},\"next\":\"n\"}";
        Rows rows = table(server(cut(ROWS_START), reply(200, whole)).url())
                .index("i")
                .lookup(Match.equalTo(1L));
        assertThat(rows.toList()).containsExactly(new Object[] {1L}, new Object[] {null});
        assertThat(rows.stats()).isEqualTo(new ReadStats(2, 0, 0));
        assertThat(rows.nextPage()).contains("n");
    }

    @Test
    void aReadThatBreaksOffGoesOnAtItsInstantAndGivesEachRowOnce() throws IOException {
        String whole = ROWS_START + "{\"a\":1},{\"a\":23},{\"a\":4}],\"stats\":{}}";
        FakeServer server = server(
                cut(ROWS_START + "{\"a\":1},{\"a\":2"),
                error(ErrorCode.UNAVAILABLE),
                cut(ROWS_START),
                reply(200, whole));
        Rows rows = table(server.url())
                .index("i")
                .lookup(Match.equalTo(1L), Read.latest().atTime(Instant.EPOCH));
        assertThat(rows.toList()).containsExactly(new Object[] {1L}, new Object[] {23L}, new Object[] {4L});
        assertThat(server.bodies).element(3).isEqualTo("{\"equals\":\"1\",\"at\":7}");

        ByteArrayOutputStream file = new ByteArrayOutputStream();
        table(server(cut("a\n1"), reply(200, "a\n12\n")).url())
                .download(Read.latest(), "text/csv")
                .transferTo(file);
        assertThat(file.toByteArray()).asString().isEqualTo("a\n12\n");
    }

    @Test
    void aReadGoesOnWithItsOwnColumnsAfterOneWasAdded() throws IOException {
        String start = ROWS_START + "{\"a\":1},";
        HttpHandler wider = reply(
                200,
                ROWS_START.replace("}]", "},{\"name\":\"b\",\"type\":\"long\"}]")
                        + "{\"a\":1,\"b\":null},{\"a\":2,\"b\":null}],\"stats\":{}}");
        FakeServer server = server(cut(start), wider, reply(200, start + "{\"a\":2}],\"stats\":{}}"));
        assertThat(table(server.url()).index("i").lookup(Match.equalTo(1L)).toList())
                .containsExactly(new Object[] {1L}, new Object[] {2L});
        assertThat(server.bodies).last().isEqualTo("{\"equals\":\"1\",\"columns\":[\"a\"],\"at\":7}");

        Rows ofALostColumn =
                table(server(cut(start), wider, error(ErrorCode.INVALID)).url()).scan();
        assertThatThrownBy(ofALostColumn::toList).hasMessageContaining("cut short");
    }

    @Test
    void aDownloadGoesOnWithItsOwnColumnsAfterOneWasAdded() throws IOException {
        HttpHandler first = exchange -> {
            exchange.getResponseHeaders().add("Tidemark-Columns", "1");
            cut("a\n1\n").handle(exchange);
        };
        HttpHandler names = reply(200, "{\"columns\":[{\"name\":\"a\"},{\"name\":\"b\"}],\"rows\":[]}");
        FakeServer server = server(first, reply(200, "a,b\n1,\n2,\n"), names, reply(200, "a\n1\n2\n"));
        ByteArrayOutputStream csv = new ByteArrayOutputStream();

        table(server.url())
                .index("i")
                .download(Match.equalTo(1L), Read.latest(), "text/csv")
                .transferTo(csv);

        assertThat(csv.toString(StandardCharsets.UTF_8)).isEqualTo("a\n1\n2\n");
        assertThat(server.bodies).last().isEqualTo("{\"equals\":\"1\",\"columns\":[\"a\"],\"at\":7}");
    }

    @Test
    void aReadOfThePastDoesNotGoOnInTheNextTableOfItsName() throws IOException {
        String start = ROWS_START + "{\"a\":1},";
        HttpHandler nextTable = reply(200, start + "{\"a\":6}],\"stats\":{}}");
        Rows byTime = table(
                        server(cut(start), nextTable, error(ErrorCode.EXPIRED)).url())
                .scan(Read.latest().atTime(Instant.EPOCH));
        assertThatThrownBy(byTime::toList).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);

        HttpHandler ofASnapshot = exchange -> {
            exchange.getResponseHeaders().add("Tidemark-Snapshot", "5");
            cut(start).handle(exchange);
        };
        Rows bySnapshot =
                table(server(ofASnapshot, nextTable).url()).scan(Read.latest().atSnapshot(5));
        assertThatThrownBy(bySnapshot::toList).hasMessageContaining("cut short");
    }

    @Test
    void aReadIsNotJoinedToAnotherAnswer() throws IOException {
        String other = ROWS_START + "{\"a\":5},{\"a\":6}],\"stats\":{}}";
        Rows rows = table(server(cut(ROWS_START + "{\"a\":1},"), reply(200, other))
                        .url())
                .scan();
        assertThatThrownBy(rows::toList).hasMessageContaining("cut short");
    }

    @Test
    void aReadThatHasFailedNeverSeemsToEnd() throws IOException {
        String start = ROWS_START.replace("long", "list<long>") + "{\"a\":[1]},{\"a\":[";
        FakeServer server =
                server(cut(start), error(ErrorCode.EXPIRED), reply(200, start + "]},{\"a\":[3]}],\"stats\":{}}"));
        Iterator<Object[]> rows = table(server.url()).scan().iterator();
        assertThat(rows.next()).containsExactly(List.of(1L));
        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(rows::hasNext).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        }
    }

    @Test
    void aRepeatedDropStaysWithTheTableThatItFirstSaw() throws IOException {
        FakeServer server = server(cut("{"), error(ErrorCode.NOT_FOUND));
        server.replacesTable = true;
        table(server.url()).drop();
        assertThat(server.seen).containsExactly("table-1:1", "table-1:2");
    }

    @Test
    void aDropOfWhatWasNeverThereFailsEvenAfterALostAttempt() throws IOException {
        Table table = table(server(cut("{"), error(ErrorCode.NOT_FOUND)).url());
        assertThatThrownBy(table.index("i")::drop).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    @Test
    void aRepeatLeavesANewerIndexOfTheNameAlone() throws IOException {
        FakeServer dropping = server(index(1, null), cut("{"), index(9, null), DONE);
        table(dropping.url()).index("i").drop();
        assertThat(dropping.seen).containsExactly("null", "t:1", "null");

        FakeServer aborting = server(index(1, null), cut("{"), index(9, null), DONE);
        assertThatThrownBy(table(aborting.url()).index("i")::abort).hasMessageContaining("Cannot tell", "made again");

        FakeServer limiting = server(index(1, null), cut("{"), index(1, 5L), DONE);
        assertThatThrownBy(() -> table(limiting.url()).index("i").limitRate(7L)).hasMessageContaining("another limit");
    }

    @Test
    void aRepeatedLimitLetsTheServerSeeWhetherTheOldOneWasPutBack() throws IOException {
        HttpHandler judge =
                exchange -> ("t:1".equals(exchange.getRequestHeaders().getFirst("Tidemark-First-Seen"))
                                ? error(ErrorCode.REFUSED)
                                : index(1, 7L))
                        .handle(exchange);
        Index index =
                table(server(index(1, 2L), cut("{"), index(1, 2L), judge).url()).index("i");

        assertThatThrownBy(() -> index.limitRate(7L)).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void aRepeatDoesNotBringADroppedIndexBack() throws IOException {
        FakeServer server = server(
                cut("{"),
                reply(200, "{\"events\":[{\"instant\":2,\"time\":\"\",\"kind\":\"drop_index\",\"detail\":\"i\"}]}"),
                reply(200, "{\"indexes\":[]}"),
                DONE);
        assertThatThrownBy(() ->
                        table(server.url()).createIndex(new IndexDefinition("i", List.of("a"), null, null, List.of())))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(server.bodies).hasSize(3);
    }

    @Test
    void aTableThatExistsIsNotTakenForTheWorkOfALostAttempt() throws IOException {
        String alike = "{\"name\":\"t\",\"key\":[],\"columns\":[{\"name\":\"a\",\"type\":\"long\"}]}";
        FakeServer server = server(cut("{"), error(ErrorCode.EXISTS), reply(200, alike));
        TidemarkClient client =
                open(TidemarkClient.builder(List.of(server.url())).build());
        assertThatThrownBy(() ->
                        client.createTable("t", List.of(new ColumnDefinition("a", "long", false)), List.of(), null))
                .hasFieldOrPropertyWithValue("code", ErrorCode.EXISTS);
    }

    @Test
    void anErrorAfterTheLastRowsIsThrownWhereverTheyEnd() throws IOException {
        String start = ROWS_START.replace("\"a\",\"type\":\"long", "\"error\",\"type\":\"string") + "{\"error\":\"1\"}";
        String more = ",{\"error\":\"2\"},";
        for (int length = 0; length <= more.length(); length++) {
            String sent = start + more.substring(0, length) + "\n{\"error\":\"damaged\"}";
            List<Object> read = new ArrayList<>();
            Rows rows = table(server(cut(sent)).url()).scan();
            assertThatThrownBy(() -> rows.forEach(row -> read.add(row[0])))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.DAMAGED);
            assertThat(read).isSubsetOf("1", "2");
        }
    }

    @Test
    void aReadGoesOnElsewhereAfterItsServerSaysThatItIsUnavailable() throws IOException {
        String start = ROWS_START + "{\"a\":1},";
        FakeServer server =
                server(cut(start + "\n{\"error\":\"unavailable\"}"), reply(200, start + "{\"a\":2}],\"stats\":{}}\n"));
        assertThat(table(server.url()).scan().toList()).containsExactly(new Object[] {1L}, new Object[] {2L});
    }

    private static HttpHandler index(long planInstant, @Nullable Long limit) {
        return reply(
                200, "{\"name\":\"i\",\"plan_instant\":" + planInstant + ",\"max_rows_per_second\":" + limit + "}");
    }

    @Test
    void aVeryLongTextIsNotTakenForACutReply() throws IOException {
        String text = "x".repeat(21_000_000);
        String whole = ROWS_START.replace("long", "string") + "{\"a\":\"" + text + "\"}],\"stats\":{}}";
        assertThat((String)
                        table(server(reply(200, whole)).url()).scan().toList().get(0)[0])
                .hasSameSizeAs(text);
    }

    private CommitOutcome commit(HttpHandler... steps) throws IOException {
        return table(server(steps).url()).commit("r1", List.of("p"));
    }

    private FakeServer server(HttpHandler... steps) throws IOException {
        return open(new FakeServer(steps));
    }

    private Table table(URI... urls) {
        return open(TidemarkClient.builder(List.of(urls)).build()).table("t");
    }

    private <T extends AutoCloseable> T open(T resource) {
        opened.add(resource);
        return resource;
    }
}
