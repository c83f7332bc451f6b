package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.Clean;
import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Owner;
import io.tidemark.iceberg.rest.Reply;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every request of a client is delivered again later, twice, with nobody to hear its reply. */
class ChallengesTest {
    private static final String TABLES = "/v1/namespaces/default/tables";
    private static final String DEFINITION = """
            {"name": "t", "schema": {"type": "struct", "fields": [{"id": 1, "name": "a", "required": false, "type": "int"}]}}""";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final NodeContext context = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 0),
            (url, message, timeout) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final ImportPolicy policy = new ImportPolicy(List.of(), List.of());
    private final Server server = new Server(context, "server", policy);
    private final IcebergCatalog catalog = new IcebergCatalog(context, server);
    private final List<Supplier<Reply>> sent = new ArrayList<>();

    /** As a stock client, it repeats a request that is challenged. */
    private final class Client {
        private final boolean keepsCookies;
        private final Map<String, String> cookies = new TreeMap<>();

        Client(boolean keepsCookies) {
            this.keepsCookies = keepsCookies;
        }

        int create() {
            return send("POST", TABLES, DEFINITION);
        }

        int drop() {
            return send("DELETE", TABLES + "/t", "");
        }

        private int send(String method, String path, String body) {
            int status = sendOnce(method, path, body);
            return status == 429 ? sendOnce(method, path, body) : status;
        }

        private int sendOnce(String method, String path, String body) {
            Map<String, String> headers = Map.of(
                    "cookie", cookies.entrySet().stream().map(Object::toString).collect(Collectors.joining("; ")));
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            sent.add(() ->
                    catalog.handle(method, path, Map.of(), headers, bytes, Caller.PRESENT, _ -> {}, new Owner(policy)));
            Reply reply = sent.getLast().get();
            for (String cookie : keepsCookies ? reply.cookies() : List.<String>of()) {
                String[] words = cookie.split("[=;]", 3);
                cookies.compute(words[0], (_, _) -> cookie.contains("Max-Age=0") ? null : words[1]);
            }
            return reply.status();
        }
    }

    @BeforeEach
    void start() {
        server.start();
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void noLateCopyTakesALaterTableOrBringsADroppedNameBack() {
        Client client = new Client(true);
        for (int life = 0; life < 3; life++) {
            assertThat(client.create()).isEqualTo(200);
            String id = server.table("t").id();
            deliverLateCopies();
            assertThat(server.table("t").id()).isEqualTo(id);

            assertThat((life == 1 ? new Client(true) : client).drop()).isEqualTo(204);
            deliverLateCopies();
            assertThat(server.tableNames()).isEmpty();
        }
    }

    @Test
    void anAnsweredChallengeLeavesNoCookie() {
        Client maker = new Client(true);
        Client dropper = new Client(true);
        for (int life = 0; life < 3; life++) {
            assertThat(List.of(maker.create(), dropper.drop())).containsExactly(200, 204);
        }
        assertThat(maker.cookies).doesNotContainKey("tidemark-create-t");
        assertThat(dropper.cookies).doesNotContainKey("tidemark-drop-t");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLateCopyPutsAPropertyBack(boolean trimmed) {
        Client client = new Client(true);
        client.create();
        for (String owner : List.of("ann", "bob", "ann", "bob", "ann")) {
            String update = """
                    {"requirements": [], "updates": [{"action": "set-properties", "updates": {"team": "%s"}}]}""".formatted(owner);
            assertThat(client.send("POST", TABLES + "/t", update)).isEqualTo(200);
            if (trimmed) {
                server.execute(server.table("t"), new Clean(null, true), Caller.PRESENT);
            }
            for (Supplier<Reply> copy : sent) {
                assertThat(copy.get().status()).isLessThan(500);
                assertThat(server.table("t").header().properties()).containsEntry("team", owner);
            }
        }
    }

    @Test
    void aFirstCopyThatComesAfterALaterRequestPutsNoPropertyBack() {
        String update = """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"team": "%s"}}]}""";
        Client client = new Client(true);
        client.create();
        assertThat(client.send("POST", TABLES + "/t", update.formatted("bob"))).isEqualTo(200);

        assertThat(new Client(false).send("POST", TABLES + "/t", update.formatted("ann")))
                .isEqualTo(429);

        assertThat(server.table("t").header().properties()).containsEntry("team", "bob");
    }

    @Test
    void aLateCopyOfADropThatFoundNothingTakesNoTable() {
        assertThat(new Client(true).drop()).isEqualTo(404);
        assertThat(new Client(true).create()).isEqualTo(200);
        deliverLateCopies();
        assertThat(server.tableNames()).containsExactly("t");
    }

    @Test
    void aClientWithNoCookiesCanNeitherMakeNorDropANameAgain() {
        Client client = new Client(false);
        assertThat(List.of(client.create(), client.drop(), client.create(), new Client(true).create(), client.drop()))
                .containsExactly(200, 204, 429, 200, 429);
        assertThat(server.tableNames()).containsExactly("t");
    }

    /** A creation and the commit of a staged one have different paths, so a client keeps a cookie from each. */
    @Test
    void anOlderCookieOfTheSameNameHidesNoAnswer() {
        Client client = new Client(true);
        assertThat(List.of(client.create(), client.drop())).containsExactly(200, 204);
        String older = createWith("").cookies().getFirst().replaceFirst(";.*", "");
        assertThat(List.of(client.create(), client.drop())).containsExactly(200, 204);
        Reply challenge = createWith(older);
        assertThat(challenge.status()).isEqualTo(429);
        String answer = challenge.cookies().getFirst().replaceFirst(";.*", "");
        assertThat(createWith(older + "; " + answer).status()).isEqualTo(200);
    }

    private Reply createWith(String cookies) {
        byte[] body = DEFINITION.getBytes(StandardCharsets.UTF_8);
        return catalog.handle(
                "POST", TABLES, Map.of(), Map.of("cookie", cookies), body, Caller.PRESENT, _ -> {}, new Owner(policy));
    }

    private void deliverLateCopies() {
        for (int round = 0; round < 2; round++) {
            sent.forEach(copy -> assertThat(copy.get().status()).isBetween(400, 499));
        }
    }
}
