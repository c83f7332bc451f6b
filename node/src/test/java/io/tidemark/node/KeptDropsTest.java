package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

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
    void theRowsThatItTakesCanBeReadBack(boolean firstCopyFoundATable) {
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
    void theRowsCanBeReadBackThoughTheTailIsLongerThanAServerHolds() {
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
    void nothingIsKeptOfAFirstDropOrOfOneThatNamesItsTableOrPastThePeriodOfErasure() {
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

    private void dropByTwoCopies() {
        table.delete("").fails(503, "unavailable");
        table.delete("").ok();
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
