package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Rig;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.ColumnDefinition;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Times the lookup of one key with many dead versions, at each stage of their life, beside a key with one version. */
public record HotKeyScenario(int commits, int versionsPerCommit) {
    private static final int LOOKUPS = 2_000;
    private static final int OTHER_ROWS_PER_COMMIT = 500;

    /** @param firstMs with nothing of this stage cached */
    record Timing(double firstMs, Latency ms) {}

    public Map<String, Object> run(Rig rig) {
        Table table = rig.client()
                .createTable(
                        "hot_" + rig.scheduler().uniqueName().substring(0, 8),
                        List.of(
                                new ColumnDefinition("id", "string", true),
                                new ColumnDefinition("version", "long", true)),
                        List.of("id"),
                        Duration.ofDays(1));
        try {
            Index index = table.createIndex(IndexDefinition.of("key", "id"));
            index.awaitReady();
            long lastWrite = write(table);
            Read old = Read.latest().at(lastWrite);
            long lastVersion = (long) commits * rowsPerCommit() - OTHER_ROWS_PER_COMMIT - 1;
            Map<String, Object> figures = new LinkedHashMap<>();
            figures.put("versions", (long) commits * versionsPerCommit);
            time(index, id(versionsPerCommit), Read.latest(), versionsPerCommit);
            figures.put("one_version", time(index, id(versionsPerCommit), Read.latest(), versionsPerCommit));
            figures.put("unsettled", time(index, id(0), Read.latest(), lastVersion));
            table.compact();
            figures.put("compacted", time(index, id(0), Read.latest(), lastVersion));
            figures.put("settled_at_old_instant", time(index, id(0), old, lastVersion));
            figures.put("rig", rig.describe());
            return figures;
        } finally {
            table.drop();
        }
    }

    private long write(Table table) {
        long instant = 0;
        for (long commit = 0; commit < commits; commit++) {
            List<Object[]> rows = LongStream.range(commit * rowsPerCommit(), (commit + 1) * rowsPerCommit())
                    .mapToObj(serial -> new Object[] {id(serial), serial})
                    .toList();
            instant = table.commit("write-" + commit, List.of(table.writer().prepare(rows)))
                    .instantOrThrow();
        }
        return instant;
    }

    private int rowsPerCommit() {
        return versionsPerCommit + OTHER_ROWS_PER_COMMIT;
    }

    private String id(long serial) {
        return serial % rowsPerCommit() < versionsPerCommit ? "hot" : "key-" + serial;
    }

    private static Timing time(Index index, String id, Read read, long version) {
        long start = System.nanoTime();
        check(index, id, read, version);
        double firstMs = Window.since(start).seconds() * 1000;
        Samples samples = new Samples();
        for (int i = 0; i < LOOKUPS; i++) {
            long due = System.nanoTime();
            check(index, id, read, version);
            samples.add(due);
        }
        return new Timing(firstMs, samples.within(Window.since(start)));
    }

    private static void check(Index index, String id, Read read, long version) {
        try (Rows rows = index.lookup(Match.equalTo(id), read)) {
            List<Object> versions = rows.toList().stream().map(row -> row[1]).toList();
            if (!versions.equals(List.of(version))) {
                throw ErrorCode.INTERNAL.error("Got the versions " + versions + " of " + id + ", not " + version);
            }
        }
    }
}
