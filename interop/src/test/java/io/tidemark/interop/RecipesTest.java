package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Table;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the blocks of docs/recipes.md as they stand there, in order. */
@Tag("slow")
class RecipesTest {
    private static final Pattern BLOCK = Pattern.compile("```(?:sh|sql)\n(.*?)```", Pattern.DOTALL);

    @TempDir
    Path folder;

    @Test
    void eachRecipeDoesWhatItSays() throws Exception {
        Launchers.assumeInstalled(Path.of("spark/extension"));
        Iterator<String> blocks = BLOCK.matcher(Files.readString(Path.of("../docs/recipes.md")))
                .results()
                .map(block -> block.group(1))
                .iterator();
        Path lake = Files.createDirectories(folder.resolve("lake"));
        Path catalog = Files.writeString(folder.resolve("lake.properties"), "type=hadoop\nwarehouse=" + lake);
        try (TestCluster cluster = new TestCluster(
                        folder, "cluster", options -> options.servers(1).catalog("lake", catalog));
                Spark spark = new Spark(
                        Launchers.SPARK,
                        cluster.url(0),
                        2,
                        Files.createDirectories(folder.resolve("spark")),
                        Map.of(
                                "LAKE", lake.toString(),
                                "ENGINE_CLASSPATH",
                                        Spark.jarsWithExtension(Path.of(".."), jar -> !jar.contains("delta")),
                                "JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"))) {
            spark.sql("""
                    CREATE TABLE lake.logistics.events USING iceberg TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS
                    SELECT concat('PW-', id % 100) shipment_id, TIMESTAMP '2027-01-01 00:00:00' + make_interval(0, 0, 0, int(id DIV 100)) event_time,
                    element_at(array('booked', 'in_transit', 'delivered'), int(id DIV 100) + 1) status,
                    concat('G4 ', id % 100, 'QB') postcode, concat('Okafor ', id % 100) recipient FROM range(0, 300, 1, 2)""");

            assertThat(shell(cluster, blocks.next())).contains("is ready");
            assertThat(Pattern.compile("PW-\\d+(?=\\W)|booked|in_transit|delivered")
                            .matcher(shell(cluster, blocks.next()))
                            .results()
                            .map(found -> found.group()))
                    .containsExactly(("PW-17 booked PW-17 in_transit PW-17 delivered PW-17 delivered PW-18 delivered"
                                    + " PW-17 in_transit PW-17 delivered")
                            .split(" "));

            assertThat(sql(spark, blocks.next())).contains("recipient, lower(recipient)");
            Table events = cluster.client.table("events");
            events.index("recipient").awaitReady();
            assertThat(sql(spark, blocks.next())).contains("[delivered, 1]", "index recipient: 3 rows");

            sql(spark, blocks.next());
            assertThat(cluster.scan("events")).hasSize(297);
            shell(cluster, blocks.next());
            assertThat(cluster.client.get("/v1/tables/events/unerased").findValuesAsText("reason"))
                    .containsExactly("source");
            assertThat(blocks).isExhausted();
        }
    }

    private static String sql(Spark spark, String block) {
        return block.lines()
                .map(statement -> spark.sql(statement).rows())
                .flatMap(List::stream)
                .toList()
                .toString();
    }

    private static String shell(TestCluster cluster, String block) throws IOException, InterruptedException {
        String command =
                "tidemark() { \"$JAVA_HOME/bin/java\" --enable-native-access=ALL-UNNAMED io.tidemark.cli.Main \"$@\"; }\n";
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", command + block).redirectErrorStream(true);
        shell.environment().put("TIDEMARK_SERVER", cluster.url(0));
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = shell.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
