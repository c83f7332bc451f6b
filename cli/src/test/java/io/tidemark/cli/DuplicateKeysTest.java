package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first import never keeps two rows of one key in silence. */
@Tag("slow")
class DuplicateKeysTest {
    private static final int TOO_MANY_ROWS = 2_000_001;

    @TempDir
    static Path folder;

    private static Site site;

    @BeforeAll
    static void start() throws IOException {
        site = Site.idle(folder);
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @Test
    void aSmallImportIsRefusedUnlessItUpserts() throws IOException {
        site.put("twice/day=1/a.parquet", 1, 3);
        site.put("twice/day=2/b.parquet", 3, 4);
        site.shell.fails(
                ExitCode.INVALID, "import twice lake/twice --key id", "(3)", "a.parquet", "b.parquet", "--upsert");
        site.shell.ok("table create made id:long day:long --key id");
        site.shell.fails(ExitCode.INVALID, "import made lake/twice", "duplicate", "--upsert");
        for (String rest : List.of("twice lake/twice --key id", "made lake/twice")) {
            assertThat(site.shell.ok("import " + rest + " --upsert").err()).isEmpty();
            assertThat(site.shell.rows("scan " + rest.split(" ")[0])).containsExactly("1,1", "2,1", "3,2", "4,2");
        }
    }

    @Test
    void aWritersFirstCommitOfFilesUpsertsAsItsLaterOnesDo() throws IOException {
        List<String> files = List.of(
                site.put("own/a.parquet", 1, 2).toString(),
                site.put("own/b.parquet", 2, 3).toString());
        site.shell.ok("table create own id:long --key id");
        site.client.post("/v1/tables/own/commits", Map.of("request_id", "first", "files", files));
        assertThat(site.ids("scan own")).containsExactly(1L, 2L, 3L);
    }

    @Test
    void distinctKeysAreKnownAtOnce() throws IOException {
        site.put("distinct/a.parquet", 1, 2);
        site.put("distinct/b.parquet", 3, 4);
        site.shell.ok("import whole lake/distinct --key id");
        site.shell.ok("import named lake/distinct/a.parquet lake/distinct/b.parquet --key id");
        assertThat(List.of("whole", "named")).noneMatch(DuplicateKeysTest::inDoubt);
    }

    @Test
    void aLargeImportIsInDoubtUntilACountFindsNoDuplicate() throws IOException {
        List<String> files = List.of(
                site.put("large/a.parquet", 1, TOO_MANY_ROWS).toString(),
                site.put("large/b.parquet", 7, 7).toString());
        assertThat(site.shell.ok("import clean lake/large/a.parquet --key id").err())
                .contains("duplicate", "index create clean id");
        site.shell.ok("table create large id:long --key id");
        JsonNode reply = site.client.post("/v1/tables/large/commits", Map.of("request_id", "first", "files", files));
        assertThat(reply.path("unchecked_keys").asBoolean()).isTrue();
        assertThat(List.of("clean", "large")).allMatch(DuplicateKeysTest::inDoubt);
        assertThat(identifierFields("large")).isEmpty();
        site.shell.ok("export large exported");
        assertThat(folder.resolve("exported/metadata/v1.metadata.json"))
                .content()
                .doesNotContain("identifier-field-ids");

        site.shell.ok("index create clean id");
        assertThat(site.shell.ok("index create large id").err())
                .containsAnyOf("1 row with the key of another", "still being counted");
        Site.eventually().until(() -> !inDoubt("clean"));
        Site.eventually()
                .until(() -> site.client.table("large").index("id").status().duplicateKeys() != null);
        assertThat(site.shell.ok("index status large id").out()).containsPattern("Duplicate keys +1\n");
        site.shell.run("index verify large id", "");
        assertThat(inDoubt("large")).isTrue();
        site.write("large", 7);
        site.shell.ok("index verify large id");
        assertThat(site.info("large").uncheckedKeys()).isFalse();
        // An engine would trust the key also at the snapshot that has the duplicate.
        assertThat(identifierFields("large")).isEmpty();
        site.shell.ok("clean large --retain 0s");
        assertThat(inDoubt("large")).isFalse();
    }

    private static boolean inDoubt(String table) {
        boolean unchecked = site.info(table).uncheckedKeys();
        if (!unchecked) {
            assertThat(identifierFields(table)).hasSize(1);
        }
        return unchecked;
    }

    private static JsonNode identifierFields(String table) {
        return site.client
                .get("/iceberg/v1/namespaces/default/tables/" + table)
                .at("/metadata/schemas/0/identifier-field-ids");
    }
}
