package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Harms each stored object of a table in turn. A node with cold caches must answer rightly, or name the object. */
@Tag("slow")
class DamageTest {
    enum Harm {
        FLIPPED,
        TRUNCATED,
        MISSING,
        REPLACED_BY_A_SIBLING;

        void apply(Path file, Path sibling) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            Files.delete(file);
            switch (this) {
                case FLIPPED -> {
                    for (int i = 8; i < bytes.length; i += 64) {
                        bytes[i] ^= 1;
                    }
                    Files.write(file, bytes);
                }
                case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
                case REPLACED_BY_A_SIBLING -> Files.copy(sibling, file);
                case MISSING -> {}
            }
        }
    }

    private static final List<Function<Api, Api.Reply>> QUESTIONS = List.of(
            table -> table.get("/rows"),
            table -> table.lookup("by_id", "{'in': [1, 2, 3, 150, 250, 350]}"),
            table -> table.lookup("by_tag", "{'prefix': 't'}"));

    private static Path original;
    private static List<Path> objects;
    private static List<List<String>> rightAnswers;

    /** The table has a checkpoint with slots after it, vectors, an unsettled tail, and runs of a build and of a writer. */
    @BeforeAll
    static void build(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api table = cluster.start("both", "--set", "file_rows=100")
                    .createTable("t", "'key': ['id']", "id int", "tag string");
            table.write(rows(0, 100));
            table.write(rows(100, 200));
            table.erase("id\n1\n");
            table.post("/compact", "").ok();
            table.buildIndex("by_id", "id");
            table.buildIndex("by_tag", "tag");
            table.post("/clean", "{'retain_seconds': 0}").ok();
            table.write(rows(150, 300));
            table.erase("id\n2\n");
            table.write(rows(300, 400));
            rightAnswers = QUESTIONS.stream()
                    .map(question -> sorted(question.apply(table)))
                    .toList();
            cluster.stopAll();
            original = cluster.store();
            objects = cluster.objects("(tables|log|catalog|witness|layout)/.*").stream()
                    .map(original::relativize)
                    .toList();
        }
        assertThat(rightAnswers).map(List::size).containsExactly(398, 4, 398);
    }

    @ParameterizedTest
    @EnumSource
    void noAnswerIsWrongOrPartial(Harm harm, @TempDir Path dir) throws IOException {
        Set<String> noticed = new TreeSet<>();
        for (Path object : objects) {
            // A node does not start without these, which is tested with the store.
            if (object.startsWith("layout")) {
                continue;
            }
            Optional<Path> sibling = objects.stream()
                    .filter(other -> !other.equals(object) && kind(other).equals(kind(object)))
                    .findFirst();
            if (harm == Harm.REPLACED_BY_A_SIBLING && sibling.isEmpty()) {
                continue;
            }
            try (TestCluster cluster = copy(dir.resolve(Integer.toString(objects.indexOf(object))))) {
                harm.apply(cluster.store().resolve(object), original.resolve(sibling.orElse(object)));
                Api table = cluster.start("server").table("t");
                for (int i = 0; i < QUESTIONS.size(); i++) {
                    Api.Reply reply = firstUncut(QUESTIONS.get(i), table);
                    if (reply.status() == 200) {
                        assertThat(sorted(reply)).as("%s %s", harm, object).isEqualTo(rightAnswers.get(i));
                    } else {
                        assertThat(reply.text())
                                .as("%s %s", harm, object)
                                .contains("\"damaged\"", object.getFileName().toString());
                        noticed.add(kind(object));
                    }
                }
            }
        }
        assertThat(noticed)
                .as("a twin stands in for each object of a term")
                .contains("uploads parquet")
                .noneMatch(kind -> kind.startsWith("terms"));
    }

    @Test
    void damagedRunsAreRebuiltFromTheData(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = copy(dir)) {
            List<Path> runs = cluster.objects("tables/.*/work/.*\\.run");
            assertThat(runs).hasSize(2);
            for (Path run : runs) {
                Harm.FLIPPED.apply(run, run);
            }
            Api table = cluster.start("both").table("t");
            for (int i : List.of(1, 2)) {
                Api.eventually().untilAsserted(() -> {
                    Api.Reply reply = QUESTIONS.get(i).apply(table);
                    assertThat(sorted(reply)).isEqualTo(rightAnswers.get(i));
                    assertThat(reply.json().at("/stats/files_scanned").asInt()).isZero();
                });
            }
        }
    }

    @Test
    void theLookupThatMeetsASmallDamagedRunIsAnsweredFromTheData(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = copy(dir)) {
            for (Path run : cluster.objects("tables/.*/work/.*\\.run")) {
                Harm.MISSING.apply(run, run);
            }
            Api table = cluster.start("server").table("t");
            for (int i : List.of(1, 2)) {
                assertThat(sorted(QUESTIONS.get(i).apply(table))).isEqualTo(rightAnswers.get(i));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aHarmedImportFailsABuildAndIsNeverReadAsEmpty(Harm harm, @TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("both");
            Api source = server.createTable("source", "", "id int", "tag string");
            source.write(rows(100, 200));
            source.write(rows(200, 300));
            List<Path> written = cluster.objects(".*\\.parquet");
            Path file = Files.copy(written.getFirst(), cluster.lake().resolve("harmed.parquet"));
            Api table = server.createTable("t", "", "id int", "tag string");
            table.importFiles(file).ok();
            harm.apply(file, written.getLast());

            assertThat(table.get("/rows").fails(500, "damaged")).contains("harmed.parquet");
            table.post("/indexes", "{'name': 'i', 'columns': ['tag']}").ok();
            assertThat(table.awaitOutcome("i").get("reason").asText()).contains("harmed.parquet");
            table.lookup("i", "{'prefix': 't'}").fails(409, "not_ready");
        }
    }

    @Test
    void damageFoundLateCutsTheReplyInEveryFormat(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api table = cluster.start("server").createTable("t", "", "id int", "tag string");
            table.write(rows(0, 300_000));
            List<Path> sound = cluster.objects(".*\\.parquet");
            table.write(rows(0, 10));
            Files.delete(cluster.objects(".*\\.parquet").stream()
                    .filter(file -> !sound.contains(file))
                    .findFirst()
                    .orElseThrow());
            for (String format : List.of("application/json", "application/x-ndjson", "text/csv", Api.PARQUET)) {
                assertThatThrownBy(
                                () -> table.with("Accept", format).get("/rows").ok())
                        .as(format)
                        .satisfiesAnyOf(
                                cut -> assertThat(cut).isInstanceOf(UncheckedIOException.class),
                                heldBack -> assertThat(heldBack).hasMessageContaining("\"damaged\""));
            }
        }
    }

    private static String kind(Path object) {
        String extension = object.getFileName().toString().replaceFirst("^[^.]*\\.?", "");
        if (object.toString().contains("/terms/")) {
            return object.getFileName().toString().contains("slot") ? "terms slot" : "terms fence";
        }
        return (object.getParent().getFileName() + " " + extension).strip();
    }

    /** A slow lookup has sent rows by the time that it meets the damage, and can then only cut its reply. */
    private static Api.Reply firstUncut(Function<Api, Api.Reply> question, Api table) {
        return Api.eventually()
                .ignoreException(UncheckedIOException.class)
                .until(() -> question.apply(table), Objects::nonNull);
    }

    private static TestCluster copy(Path dir) throws IOException {
        TestCluster cluster = new TestCluster(dir);
        for (Path object : objects) {
            Files.createDirectories(cluster.store().resolve(object).getParent());
            Files.copy(original.resolve(object), cluster.store().resolve(object));
        }
        return cluster;
    }

    private static String rows(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> i + ",t" + (from + i * 7919L) % 1_000_003 + "\n")
                .collect(Collectors.joining("", "id,tag\n", ""));
    }

    private static List<String> sorted(Api.Reply reply) {
        return reply.rows().stream().map(JsonNode::toString).sorted().toList();
    }
}
