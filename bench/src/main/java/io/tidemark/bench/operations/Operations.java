package io.tidemark.bench.operations;

import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.workload.Rows;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.core.ErrorCode;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Takes a fresh table through a user's day, in each way and at each size, and checks what comes back. */
public final class Operations {
    private static final int PART_ROWS = 9_000;
    private static final int PARTS_PER_REPEAT = 100;
    private static final int STARTS_PER_REPEAT = 4;

    /**
     * @param operations by "rows way operation"
     * @param parts the upload of one usual part through Java, with no commit
     */
    public record Result(
            Map<String, Object> setup, Map<String, ?> operations, Map<String, ?> startUp, Map<String, ?> parts) {}

    private final Rig rig;
    private final CommandWay command;
    private final int repeats;
    private final long seed;

    public Operations(Rig rig, Path launcher, int repeats, long seed) {
        this.rig = rig;
        this.command = new CommandWay(launcher, rig.servers().getFirst());
        this.repeats = repeats;
        this.seed = seed;
    }

    public Result run(List<Integer> sizes) throws Exception {
        Path scratch = Files.createTempDirectory("tidemark-operations");
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Map<String, Way> ways = new LinkedHashMap<>();
            ways.put("java", new JavaWay(rig.client()));
            ways.put("http", new HttpWay(http, command.server()));
            ways.put("cli", command);
            Stopwatch watch = new Stopwatch();
            // The first round only warms up the nodes and this process.
            for (int size : sizes) {
                Inputs inputs = Inputs.make(rig, size, seed, scratch);
                for (int round = 0; round <= repeats; round++) {
                    rig.console().say("%,d rows, round %d of %d", size, round, repeats);
                    for (Map.Entry<String, Way> way : ways.entrySet()) {
                        day(
                                way.getValue(),
                                inputs,
                                round == 0 ? new Stopwatch() : watch,
                                size + " " + way.getKey() + " ");
                    }
                }
            }
            return new Result(
                    rig.describe(), watch.times(), startUp(), parts(Inputs.make(rig, PART_ROWS, seed, scratch)));
        } finally {
            for (String name : List.of("rows.csv", "keys.csv", "")) {
                Files.deleteIfExists(scratch.resolve(name));
            }
        }
    }

    private void day(Way way, Inputs inputs, Stopwatch watch, String label) throws Exception {
        Table table = inputs.newTable(rig);
        String name = table.name();
        watch.time(label + "import", () -> way.importFiles(name, inputs));
        buildIndexes(table);
        watch.time(label + "write", () -> way.write(name, inputs));
        watch.time(label + "delete", () -> way.delete(name, inputs));
        watch.time(label + "first lookup", () -> expect(1, way.lookup(name, "id", inputs.liveKey())));
        watch.time(label + "lookup", () -> expect(1, way.lookup(name, "id", inputs.liveKey())));
        watch.time(label + "scan", () -> expect(inputs.liveRows(), way.scan(name)));
        watch.time(label + "verify", () -> expect(1, way.verify(name, "postcode") ? 1 : 0));
        watch.time(label + "compact", () -> way.compact(name));
        expect(inputs.liveRows(), table.index("postcode").verify().rows());
        table.drop();
    }

    private Map<String, ?> startUp() throws Exception {
        Stopwatch watch = new Stopwatch();
        for (int i = 0; i < repeats * STARTS_PER_REPEAT; i++) {
            watch.time("--help", () -> command.run("--help"));
            watch.time("table list", () -> command.run("table", "list"));
        }
        return watch.times();
    }

    private Map<String, ?> parts(Inputs inputs) throws Exception {
        Table plain = inputs.newTable(rig);
        Table indexed = inputs.newTable(rig);
        buildIndexes(indexed);
        TableWriter toPlain = plain.writer();
        TableWriter toIndexed = indexed.writer();
        Stopwatch watch = new Stopwatch();
        for (int i = -PARTS_PER_REPEAT; i < repeats * PARTS_PER_REPEAT; i++) {
            Stopwatch chosen = i < 0 ? new Stopwatch() : watch;
            chosen.time("no index", () -> toPlain.prepare(inputs.rows()));
            chosen.time("two indexes", () -> toIndexed.prepare(inputs.rows()));
        }
        plain.drop();
        indexed.drop();
        return watch.times();
    }

    private static void buildIndexes(Table table) {
        Index id = table.createIndex(IndexDefinition.of("id", Rows.SHIPMENT_ID));
        table.createIndex(IndexDefinition.of("postcode", Rows.POSTCODE)).awaitReady();
        id.awaitReady();
    }

    private static void expect(long expected, long found) {
        if (found != expected) {
            throw ErrorCode.INTERNAL.error("Wrong answer: expected " + expected + " and got " + found);
        }
    }
}
