package io.tidemark.iceberg.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.SourceName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogSecretsTest {
    @ParameterizedTest
    @CsvSource({
        "jdbc, jdbc:none://127.0.0.1/lake?user=etl&password=x;madeup7",
        "jdbc, jdbc:none://127.0.0.1/lake?user=etl&anything=madeup7",
        "jdbc, jdbc:none://etl:x/madeup7@127.0.0.1/lake",
        "jdbc, jdbc:none://etl:x@madeup7@127.0.0.1/lake",
        "jdbc, jdbc:none://127.0.0.1;UID=token;PWD=madeup7",
        "jdbc, jdbc:none:thin:etl/madeup7@127.0.0.1/lake",
        "rest, http://etl:x madeup7@127.0.0.1/",
        "hive, thrift://etl:x madeup7@127.0.0.1/"
    })
    void aFailedLookRepeatsNoSecretOfTheAddress(String type, String uri, @TempDir Path folder) {
        try (SystemScheduler scheduler = new SystemScheduler();
                FolderStore store = new FolderStore(folder);
                IcebergSources sources = new IcebergSources(
                        Map.of("lake", Map.of("type", type, "uri", uri, "warehouse", folder.toString())),
                        store,
                        new ImportPolicy(List.of(), List.of()),
                        scheduler)) {
            assertThatThrownBy(() -> sources.look(new SourceName("lake", "db.t")))
                    .isInstanceOf(TidemarkException.class)
                    .satisfies(e -> assertThat(Throwables.getStackTrace(e)).doesNotContain("madeup7"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "token, made+up7",
        "credential, client:made+up7",
        "jdbc.password, made+up7",
        "header.Authorization, Bearer made+up7",
        "s3.secret-access-key, made+up7",
        "uri, https://etl:made+up7@lake.example/",
        "oauth2-server-uri, https://lake.example/?api_key=made+up7&x=1"
    })
    void aCatalogThatEchoesASecretTellsNobody(String property, String value) {
        assertThat(new CatalogSecrets(Map.of(property, value)).hiddenIn("Bad login 'made+up7' in s=made%2Bup7"))
                .isEqualTo("Bad login '***' in s=***");
    }

    @Test
    void whatALibraryLogsByItselfIsMaskedToo() {
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        PrintStream log = new CatalogSecrets(Map.of("credential", "etl:madeup7"))
                .hiddenIn(new PrintStream(written, true, StandardCharsets.UTF_8));
        log.print("Köln refuses made");
        log.print("up7 and Bearer an.issued-token\n");

        assertThat(written.toString(StandardCharsets.UTF_8)).isEqualTo("Köln refuses *** and Bearer ***\n");
    }

    @Test
    void aHarmlessHeaderOrATinySecretDoesNotGarbleTheLog() {
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        new CatalogSecrets(Map.of("header.X-Team", "parcels", "jdbc.password", "1", "token", "madeup7"))
                .hiddenIn(new PrintStream(written, true, StandardCharsets.UTF_8))
                .print("Table parcels is at instant 11\n");

        assertThat(written.toString(StandardCharsets.UTF_8)).isEqualTo("Table parcels is at instant 11\n");
    }

    @Test
    void aRefusedLoginRepeatsNoTokenThatTheCatalogIssued() {
        assertThat(new CatalogSecrets(Map.of()).hiddenIn("Not authorized: ver:1-hint:12-madeup7 has expired"))
                .isEqualTo("Not authorized: *** has expired");
    }

    @ParameterizedTest
    @CsvSource({"true, 401", "true, 500", "false, 403"})
    void noErrorRepeatsAnIssuedTokenWhateverItLooksLike(boolean byLogin, int status, @TempDir Path folder)
            throws IOException {
        String token = byLogin ? "fromthelogin" : "fromtheconfig";
        HttpServer catalog = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        BiFunction<Integer, String, HttpHandler> reply = (code, text) ->
                HttpHandlers.of(code, Headers.of(), text.replace('\'', '"').replace("#", token));
        catalog.createContext("/v1/oauth", reply.apply(200, "{'access_token':'#','token_type':'bearer'}"));
        catalog.createContext("/v1/config", reply.apply(200, byLogin ? "{}" : "{'overrides':{'token':'#'}}"));
        catalog.createContext(
                "/", reply.apply(status, "{'error':{'message':'# is revoked','type':'Any','code':" + status + "}}"));
        catalog.start();
        Map<String, String> properties = Map.of(
                "type",
                "rest",
                "uri",
                "http://127.0.0.1:" + catalog.getAddress().getPort(),
                byLogin ? "credential" : "scope",
                "etl:madeup7");
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        PrintStream log =
                new CatalogSecrets(properties).hiddenIn(new PrintStream(written, true, StandardCharsets.UTF_8));
        try (SystemScheduler scheduler = new SystemScheduler();
                FolderStore store = new FolderStore(folder);
                IcebergSources sources = new IcebergSources(
                        Map.of("lake", properties), store, new ImportPolicy(List.of(), List.of()), scheduler)) {
            assertThatThrownBy(() -> sources.look(new SourceName("lake", "db.t")))
                    .hasMessageContaining("*** is revoked")
                    .satisfies(e -> assertThat(Throwables.getStackTrace(e)).doesNotContain(token));
            log.print(token + "\n");
            assertThat(written.toString(StandardCharsets.UTF_8)).isEqualTo("***\n");
        } finally {
            catalog.stop(0);
        }
    }

    @Test
    void anAddressWithNoRoomForASecretStays() {
        String message = "Connect to http://lake.example:8181/api failed";
        assertThat(new CatalogSecrets(Map.of("uri", "http://lake.example:8181/api")).hiddenIn(message))
                .isEqualTo(message);
    }
}
