package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.http.Json;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A time in the key or in {@code latest_by} is held to the table's unit and precision by every kind of write, on every route. */
class DecidingTimesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final long MILLIS = NOON.toEpochMilli();

    /** How a file holds a time. */
    enum Form {
        MILLIS_AS_A_NUMBER("long", MILLIS, false),
        NANOS_AS_A_NUMBER("long", MILLIS * 1_000_000, false),
        WHOLE_INT96("timestamptz", NOON, true),
        FINE_INT96("timestamptz", NOON.plusNanos(900), true);

        private final String type;
        private final Object value;
        private final boolean int96;

        Form(String type, Object value, boolean int96) {
            this.type = type;
            this.value = value;
            this.int96 = int96;
        }
    }

    /** @param refusal null if the second file is taken */
    record Case(
            String type, Form first, Form second, @Nullable String refusal) {}

    private static final List<Case> CASES = List.of(
            new Case("long", Form.MILLIS_AS_A_NUMBER, Form.WHOLE_INT96, "coarser unit"),
            new Case("long", Form.WHOLE_INT96, Form.MILLIS_AS_A_NUMBER, "coarser unit"),
            new Case("long", Form.WHOLE_INT96, Form.NANOS_AS_A_NUMBER, null),
            new Case("timestamptz", Form.WHOLE_INT96, Form.FINE_INT96, "finer than a microsecond"));

    private static final List<String> ROUTES = List.of(
            "import %s %s",
            "write %s %s --direct",
            "write %s %s --no-direct",
            "write %s %s --direct --update",
            "write %s %s --no-direct --update",
            "delete %s %s --direct",
            "delete %s %s --no-direct",
            "rows",
            "updates",
            "deletes");

    @TempDir
    static Path folder;

    private static Site site;
    private static int names;

    @BeforeAll
    static void start() throws IOException {
        site = Site.idle(folder);
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    static Stream<Arguments> cases() {
        return Stream.of("--key id,at", "--key id --latest-by at")
                .flatMap(role -> CASES.stream().map(one -> Arguments.of(role, one)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void everyRouteGivesOneVerdict(String role, Case one) throws IOException {
        String table = create(one.type, role);
        site.shell.ok("write " + table + " " + save(one.first));
        List<String> before = site.shell.rows("scan " + table);

        for (String route : ROUTES) {
            String said = send(route, table, save(one.second));
            if (one.refusal == null) {
                assertThat(said).as(route).isEmpty();
                assertThat(site.shell.rows("scan " + table))
                        .as(route)
                        .isEqualTo(route.startsWith("delete") ? List.of() : before);
            } else {
                assertThat(said).as(route).contains("'at'", one.refusal);
                assertThat(site.shell.rows("scan " + table)).as(route).isEqualTo(before);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"MILLIS_AS_A_NUMBER, WHOLE_INT96", "WHOLE_INT96, MILLIS_AS_A_NUMBER"})
    void aMarkerAloneHoldsRowsToItsUnit(Form delete, Form row) throws IOException {
        String table = create("long", "--key id --latest-by at");
        site.shell.ok("delete " + table + " " + save(delete));

        assertThat(send("rows", table, save(row))).contains("coarser unit");
    }

    @Test
    void anImportedExportKeepsItsUnit() throws IOException {
        String table = create("long", "--key id --latest-by at");
        site.shell.ok("write " + table + " " + save(Form.WHOLE_INT96));
        site.shell.ok("export " + table + " lake/out");
        site.shell.ok("import copy lake/out");

        assertThat(send("rows", "copy", save(Form.MILLIS_AS_A_NUMBER))).contains("coarser unit");
    }

    private static String create(String type, String role) {
        String table = "t" + names++;
        site.shell.ok("table create " + table + " id:string at:" + type + " " + role);
        return table;
    }

    /** Returns the error, or no text. A route of one word is the kind of an upload over HTTP. */
    private static String send(String route, String table, Path file) throws IOException {
        if (route.contains(" ")) {
            Shell.Result result = site.shell.run(route.formatted(table, file), "");
            return result.status() == 0 ? "" : result.err();
        }
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.sendAsync(
                            HttpRequest.newBuilder(
                                            URI.create(site.url() + "/v1/tables/" + table + "/parts?kind=" + route))
                                    .header("Content-Type", "application/vnd.apache.parquet")
                                    .POST(HttpRequest.BodyPublishers.ofFile(file))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .join();
            if (reply.statusCode() >= 300) {
                return reply.body();
            }
            String part = Json.MAPPER.readTree(reply.body()).get("part").asText();
            site.client.table(table).commit("r" + names++, List.of(part)).instantOrThrow();
            return "";
        } catch (TidemarkException refused) {
            return String.valueOf(refused.getMessage());
        }
    }

    private static Path save(Form form) throws IOException {
        Path file = Files.createDirectories(site.lake.resolve("f" + names++)).resolve("a.parquet");
        List<Column> columns = Schemas.create(
                        List.of(
                                new ColumnDefinition("id", "string", false),
                                new ColumnDefinition("at", form.type, false)),
                        List.of())
                .columns();
        try (OutputStream out = Files.newOutputStream(file)) {
            ParquetWriter writer = new ParquetWriter(
                    columns, out, form.int96 ? Set.of(columns.getLast().id()) : Set.of());
            writer.write(new Object[] {"PW-1", form.value});
            writer.finish(file.toString());
        }
        return file;
    }
}
