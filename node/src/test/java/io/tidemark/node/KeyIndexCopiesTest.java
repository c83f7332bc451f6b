package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The copies of a record-key index on a worker's disk. */
@Tag("slow")
class KeyIndexCopiesTest {
    private static final int ROWS = 150_000;

    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api table;
    private Node keeper;
    private List<File> copies;

    @BeforeEach
    void copy() {
        cluster = new TestCluster(dir);
        table = cluster.start("server", "--set", "upkeep_millis=200", "--set", "settle_millis=100")
                .createTable("t", "'key': ['id']", "id long", "n int");
        keeper = startKeeper();
        table.write(rows(ROWS, 0));
        table.buildIndex("key", "id");
        upsertAndSettle(1);
        copies = copiesOnDisk();
        assertThat(copies).isNotEmpty();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theyOutliveARestartButNotAPurge() {
        keeper.close();
        startKeeper();
        upsertAndSettle(2);
        assertThat(copiesOnDisk()).isEqualTo(copies);
        assertThat(table.lookup("key", "{'equals': 7}").rows()).hasSize(1);

        purge();

        assertThat(copies).noneMatch(File::exists);
    }

    @Test
    void aWorkerThatWasDownDuringAPurgeErasesThemWhenItStarts() {
        keeper.close();
        cluster.start("worker");
        purge();
        assertThat(copies).allMatch(File::exists);

        startKeeper();

        Api.eventually().untilAsserted(() -> assertThat(copies).noneMatch(File::exists));
    }

    private Node startKeeper() {
        return cluster.start("worker", Map.of(), options -> options.dir = dir.resolve("keeper"), "--name", "keeper");
    }

    private void upsertAndSettle(int version) {
        table.write(rows(100, version));
        Api.eventually()
                .until(() -> table.get("").ok().required("unsettled_keys").asLong() == 0);
    }

    private void purge() {
        table.post("/compact", "{'purge': true}").ok();
        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();
    }

    private List<File> copiesOnDisk() {
        File[] files = dir.resolve("keeper/key-index").toFile().listFiles();
        return files == null ? List.of() : List.of(files).stream().sorted().toList();
    }

    private static String rows(int count, int version) {
        return IntStream.range(0, count)
                .mapToObj(id -> id + "," + version + "\n")
                .collect(Collectors.joining("", "id,n\n", ""));
    }
}
