package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drop that gives only a name, and that may be a late copy of an earlier one. */
class KeptDropsTest {
    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api api;
    private Api table;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        api = new Api(cluster.start("server", Map.of()).url());
        table = api.table("t");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRowsThatItTakesCanBeReadBack(boolean firstCopyFoundATable) throws Exception {
        if (firstCopyFoundATable) {
            create("");
        }
        table.delete("");
        String id = create("");
        table.write("n\n1\n2\n3\n");
        table.erase("n\n2\n");
        dropByTwoCopies();
        // Taking the name again finishes whatever the drop deletes.
        create("");

        Api other = new Api(cluster.start("server", Map.of()).url()).table("t");
        assertThat(keptIds()).containsExactly(id);
        assertThat(other.get("/dropped/rows?id=" + id).column("n")).containsExactly("1", "3");
        api.table("u").get("/dropped/rows?id=" + id).fails(404, "not_found");
    }

    @Test
    void theRowsCanBeReadBackThoughTheTailIsLongerThanAServerHolds() throws Exception {
        create("");
        table.delete("").ok();
        String id = create("");
        table.write("n\n1\n2\n3\n1\n4\n");
        table.erase("n\n2\n3\n");
        table.write("n\n3\n5\n");
        table.write("n\n4\n");
        table.erase("n\n5\n");
        dropByTwoCopies();

        for (String keys : List.of("1", "11")) {
            Api small = cluster.start("server", "--set=tail_heap_keys=" + keys).table("t");
            assertThat(small.get("/dropped/rows?id=" + id).column("n")).containsExactly("1", "3", "4");
        }
    }

    @Test
    void nothingIsKeptOfAFirstDropOrOfOneThatNamesItsTableOrPastThePeriodOfErasure() throws Exception {
        String first = create("");
        table.write("n\n1\n");
        table.delete("").ok();
        String second = create("");
        long instant = table.write("n\n1\n");
        table.with("Tidemark-Seen", second + ":" + instant).delete("").ok();
        String third = create(", 'erase_seconds': 0");
        table.write("n\n1\n");
        dropByTwoCopies();
        create("");

        assertThat(keptIds()).isEmpty();
        for (String id : List.of(first, second, third)) {
            table.get("/dropped/rows?id=" + id).fails(404, "not_found");
        }
    }

    /** As a proxy would that answers an Iceberg client's challenge by itself. */
    private void dropByTwoCopies() throws IOException, InterruptedException {
        String path = "/iceberg/v1/namespaces/default/tables/t?purgeRequested=true";
        Api.Reply challenge = api.undescribed("DELETE", path, "");
        String cookie = challenge
                .response()
                .headers()
                .firstValue("Set-Cookie")
                .orElseThrow()
                .replaceAll(";.*", "");
        assertThat(api.with("Cookie", cookie).undescribed("DELETE", path, "").status())
                .isEqualTo(204);
    }

    private String create(String more) {
        return api.createTable("t", "'key': ['n']" + more, "n int")
                .get("")
                .ok()
                .get("id")
                .asText();
    }

    private List<String> keptIds() {
        return table.get("/dropped").ok().findValuesAsText("id");
    }
}
