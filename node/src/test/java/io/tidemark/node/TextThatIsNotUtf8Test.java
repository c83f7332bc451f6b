package io.tidemark.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Latin-1 bytes in text columns, of which JSON shows all alike. */
@Tag("slow")
class TextThatIsNotUtf8Test {
    @Test
    void itIsAKeyAndAValueLikeAnyOther(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api table = cluster.start("both").createTable("people", "'key': ['name']", "name string", "town string");
            Path lake = Files.createDirectories(dir.resolve("lake"));
            table.importFiles(
                            Files.write(lake.resolve("a.parquet"), file("Müller,Köln", "Möller,Zürich", "Mäller,Bern")))
                    .ok();
            build(table, "hashed", "'columns': ['name'], 'layout': 'hash'");
            build(table, "covering", "'columns': ['town'], 'include': ['name']");

            table.commit("upsert", table.upload("rows", Api.PARQUET, file("Möller,Zärich")))
                    .ok();
            table.commit("delete", table.upload("deletes", Api.PARQUET, file("Mäller")))
                    .ok();
            assertHoldsTwo(table);

            table.post("/compact", "{'purge': true}").ok();
            assertHoldsTwo(table);
            assertThat(table.get("/rows").column("name")).containsExactly("M\uFFFDller", "M\uFFFDller");
            assertThat(table.with("Accept", "text/csv").get("/rows").response().body())
                    .asString(UTF_8)
                    .contains("M\uFFFDller,K\uFFFDln");
            assertThat(table.lookup("hashed", "{'equals': 'M\uFFFDller'}").rows())
                    .isEmpty();
            String mueller = "{'base64': 'TfxsbGVy'}";
            assertThat(table.lookup("hashed", "{'equals': " + mueller + "}").column("town"))
                    .containsExactly("K\uFFFDln");
            assertThat(table.lookup("covering", "{'prefix': {'base64': 'S/Y='}}")
                            .column("town"))
                    .containsExactly("K\uFFFDln");
        }
    }

    private static void assertHoldsTwo(Api table) {
        Api asParquet = table.with("Accept", Api.PARQUET);
        assertThat(lines(asParquet.get("/rows"))).containsExactlyInAnyOrder("Müller,Köln", "Möller,Zärich");
        assertThat(lines(asParquet.lookup("covering", "{'prefix': 'Z'}"))).containsExactly("Möller,Zärich");
        for (String index : List.of("hashed", "covering")) {
            assertThat(table.post("/indexes/" + index + "/verify", "{}")
                            .ok()
                            .get("exact")
                            .asBoolean())
                    .isTrue();
        }
    }

    private static void build(Api table, String name, String fields) {
        table.post("/indexes", "{'name': '" + name + "', " + fields + "}").ok();
        assertThat(table.awaitOutcome(name).get("state").asText()).isEqualTo("ready");
    }

    private static Schema asBytes(int columns) {
        return Schemas.create(
                Stream.of("name", "town")
                        .limit(columns)
                        .map(name -> new ColumnDefinition(name, "binary", false))
                        .toList(),
                List.of());
    }

    private static byte[] file(String... lines) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer =
                new ParquetWriter(asBytes(lines[0].split(",", -1).length).columns(), bytes);
        for (String line : lines) {
            writer.write(Arrays.stream(line.split(",", -1))
                    .map(cell -> cell.getBytes(ISO_8859_1))
                    .toArray());
        }
        writer.finish("upload");
        return bytes.toByteArray();
    }

    private static List<String> lines(Api.Reply reply) {
        assertThat(reply.response().statusCode()).isEqualTo(200);
        MemoryStore store = new MemoryStore();
        store.put("reply", reply.response().body());
        List<String> lines = new ArrayList<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ParquetFiles files = new ParquetFiles(store, scheduler, new ReadCache(scheduler, 1 << 20));
            files.open(files.inspect("reply", asBytes(2)))
                    .rows(asBytes(2).columns())
                    .forEachRemaining(row -> lines.add(Arrays.stream(row)
                            .map(cell -> new String((byte[]) cell, ISO_8859_1))
                            .collect(Collectors.joining(","))));
        }
        return lines;
    }
}
