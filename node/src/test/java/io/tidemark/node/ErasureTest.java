package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deleted row's key, indexed value and included value leave every stored object. */
class ErasureTest {
    // They sort last, so they are also the bounds of their runs, which the log records.
    private static final String KEY = "~key-of-the-erased";
    private static final String POSTCODE = "~postcode-of-the-erased";
    private static final String NAME = "~name-of-the-erased";
    private static final String ZSTD_MAGIC =
            new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);

    @TempDir
    Path dir;

    private TestCluster cluster;

    @BeforeEach
    void prepare() {
        cluster = new TestCluster(dir);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void onRequest() {
        Api table = fill(cluster.start("both"), "");
        List<Path> hashedToo = cluster.objects("tables/.*");
        table.erase("id\n" + KEY + "\n");
        table.post("/compact", "{'purge': true}").ok();
        assertThat(holders()).as("while older instants are retained").isNotEmpty();

        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();
        assertThat(holders()).isEmpty();
        assertThat(hashedToo).noneMatch(Files::exists);
        assertOthersRemain(table);
    }

    @Test
    void byItself() {
        Api server = cluster.start("both", "--set", "upkeep_millis=500", "--set", "clean_millis=500");
        Api table = fill(server, ", 'retain_seconds': 1, 'erase_seconds': 2");
        table.erase("id\n" + KEY + "\n");
        Api.eventually().untilAsserted(() -> assertThat(holders()).isEmpty());
        assertOthersRemain(table);
    }

    private Api fill(Api server, String retention) {
        Api table = server.createTable(
                "people", "'key': ['id']" + retention, "id string", "postcode string", "name string");
        table.post("/indexes", "{'name': 'with_name', 'columns': ['id'], 'include': ['name']}")
                .ok();
        table.awaitOutcome("with_name");
        table.buildIndex("by_id", "id");
        table.write(IntStream.range(0, 1000)
                .mapToObj(i -> "k" + i + ",P" + i % 10 + ",N" + i + "\n")
                .collect(Collectors.joining("", "id,postcode,name\n" + KEY + "," + POSTCODE + "," + NAME + "\n", "")));
        table.buildIndex("by_postcode", "postcode");
        if (retention.isEmpty()) {
            assertThat(holders())
                    .as("the search sees into data files, key sets, runs and the log")
                    .anyMatch(name -> name.endsWith(".parquet"))
                    .anyMatch(name -> name.contains("/uploads/") && !name.endsWith(".parquet"))
                    .anyMatch(name -> name.contains("/work/"))
                    .anyMatch(name -> name.startsWith("log/"));
        }
        assertThat(holders()).isNotEmpty();
        return table;
    }

    private static void assertOthersRemain(Api table) {
        assertThat(table.get("/rows").rows()).hasSize(1000);
        assertThat(table.lookup("by_postcode", "{'equals': 'P3'}").rows()).hasSize(100);
        assertThat(table.lookup("by_id", "{'in': ['k7', '" + KEY + "']}").column("id"))
                .containsExactly("k7");
        assertThat(table.lookup("with_name", "{'in': ['k7', '" + KEY + "'], 'columns': ['name']}")
                        .column("name"))
                .containsExactly("N7");
    }

    private List<String> holders() {
        return cluster.objects(".*").stream()
                .filter(ErasureTest::holdsErased)
                .map(file -> cluster.store().relativize(file).toString())
                .toList();
    }

    private static boolean holdsErased(Path file) {
        try {
            return holdsErased(Files.readAllBytes(file));
        } catch (IOException justDeleted) {
            return false;
        }
    }

    /** Knows no format: it looks at the bytes, and into whatever decompresses. */
    private static boolean holdsErased(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        for (int at = text.indexOf(ZSTD_MAGIC); at >= 0; at = text.indexOf(ZSTD_MAGIC, at + 1)) {
            try (var frame = new com.github.luben.zstd.ZstdInputStream(
                    new ByteArrayInputStream(bytes, at, (int) Zstd.findFrameCompressedSize(bytes, at)))) {
                if (holdsErased(frame.readAllBytes())) {
                    return true;
                }
            } catch (ZstdException | IOException notAFrame) {
                // Those four bytes were there by chance.
            }
        }
        return text.contains(KEY) || text.contains(POSTCODE) || text.contains(NAME);
    }
}
