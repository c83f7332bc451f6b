package io.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("slow")
class BenchCommandTest {
    private static final String SMALL =
            " --rows 200000 --rows-per-file 5000 --writers 20 --rate 10 --rows-per-commit 200"
                    + " --hold-seconds 4 --retain-seconds 4 --upkeep-seconds 3 --server-heap-mib 768 --worker-heap-mib 1024";

    @TempDir
    Path dir;

    @Test
    void mainJobEndsExactAfterTheSequencerAndAllWorkersAreKilled() throws IOException {
        // The imported files must count as large: a build skips those that compaction has replaced.
        JsonNode report = run(
                "job --node-arg=--set=file_rows=20000 --servers 2 --workers 2 --kill sequencer,workers --warm-seconds 1 --idle-seconds 2 --build-seconds 30"
                        + " --lookup-seconds 3 --keys-per-second 30 --postcodes-per-second 5 --dir " + dir + SMALL);

        assertThat(report.at("/outages")).hasSize(2);
        assertThat(report.at("/checked/answers").asInt())
                .isGreaterThan(report.at("/commits").asInt());
        assertThat(report.at("/verified/1/rows")).isEqualTo(report.at("/checked/live_rows"));
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void buildsOnFilesThatSeveralShardsGenerated() throws IOException {
        String table = " --key composite --ids prefixed --data " + dir.resolve("data");
        String generate = "generate --rows 200000 --rows-per-file 5000 --shards 2" + table;

        assertThat(run(generate + " --shard 0").at("/files").asInt()).isEqualTo(20);
        assertThat(run(generate + " --shard 1").at("/files").asInt()).isEqualTo(40);
        assertThat(run(generate + " --shard 1").at("/files_written").asInt()).isZero();
        JsonNode report = run("build --quiet --index key,postcode,status --dir " + dir + table + SMALL);

        assertThat(report.at("/medians")).hasSize(3);
        assertThat(report.at("/builds/0/rows").asInt()).isEqualTo(200_000);
        assertThat(report.at("/checked/rows").asInt()).isPositive();
    }

    @Test
    void riseIsNotMetByARunThatIsTooShort() throws IOException {
        JsonNode report =
                run("rise --warm-seconds 0 --window-seconds 1 --min-cycles 2 --min-commits 1 --dir " + dir + SMALL);

        assertThat(report.at("/write_ms/rise/cycles").asInt()).isGreaterThanOrEqualTo(2);
        assertThat(report.at("/write_ms/rise/verdict").asText()).isEqualTo("too_short");
        assertThat(report.at("/write_ms/treated/count").asInt()).isPositive();
    }

    @Test
    void analystMakesEveryKindOfRead() throws IOException {
        JsonNode report = run("analyst --reads lookups,plans,scans,stalled --warm-seconds 0 --window-seconds 1"
                + " --cycles 1 --dir " + dir + SMALL);

        assertThat(report.at("/reads"))
                .hasSize(4)
                .allMatch(read -> read.at("/read_ms/count").asInt() > 0);
    }

    @Test
    void growthComparesEachCostOnATenthOfTheRows() throws IOException {
        JsonNode report = run("growth --warm-seconds 0 --seconds 2 --lookup-seconds 1 --keys-per-second 20 --counts 1"
                + " --counted-rank 1 --dir " + dir + SMALL);

        assertThat(report.at("/small/table/rows").asInt()).isEqualTo(20_000);
        assertThat(report.at("/table/rows").asInt()).isEqualTo(200_000);
        assertThat(List.of("/per_key/bytes", "/standing_per_key/requests", "/per_key/cpu", "/index_reads"))
                .allMatch(ratio -> report.at(ratio).asDouble() > 0);
        assertThat(report.at("/large/upkeep/share_of_puts").asDouble()).isStrictlyBetween(0.0, 1.0);
        assertThat(report.at("/large/upkeep/jobs/MergeRange/requests").asInt()).isPositive();
    }

    @Test
    void theCustomersJobPassesEveryCommitAndCheckInBothWays() throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        String tiny = "customer --files 12 --rows-per-file 16000 --writers 10 --rate 5 --rows-per-commit 200"
                + " --warm-seconds 2 --upkeep-seconds 1 --lookup-seconds 1 --server-heap-mib 768 --worker-heap-mib 1024"
                + " --dir " + dir;

        JsonNode busy = run(tiny + " --load ingest");

        // The server takes these few files in by itself, and the workers have begun to build before it replies.
        assertThat(100
                        * busy.at("/runs/1/take_in/jobs/Servers/bytes").asDouble()
                        / busy.at("/bytes").asDouble())
                .isStrictlyBetween(0.0, 0.5);
        assertThat(busy.at("/runs/1/job/percent_read").asDouble()).isPositive();
        assertThat(busy.at("/runs")).hasSize(2).allSatisfy(run -> {
            assertThat(run.at("/commits/passed").asInt()).isPositive();
            assertThat(run.at("/verified/1/rows")).isEqualTo(run.at("/checked/live_rows"));
        });
        assertThat(busy.at("/runs/0/source/compactions").asInt()).isPositive();
        assertThat(busy.at("/runs/0/source/expired_snapshots").asInt()).isPositive();
        assertThat(dir).isEmptyDirectory();
    }

    private static JsonNode run(String arguments) throws IOException {
        StringWriter out = new StringWriter();
        int exitCode = new CommandLine(new BenchCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(out))
                .execute(arguments.split(" "));
        assertThat(exitCode).as(out.toString()).isZero();
        return new ObjectMapper().readTree(out.toString());
    }
}
