package io.tidemark.interop;

import io.tidemark.core.Scheduler;
import io.tidemark.interop.source.Scrape;
import io.tidemark.node.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Puts a query to the three tables by turns. A different one goes first in each round. */
record Turns(Scheduler scheduler, LocalCluster cluster, int fewestRounds, Duration length) {
    private static final int MOST_ROUNDS = 30;

    Comparison compare(Map<Comparison.Table, QueryShell> clients, EventQuery query, Runnable beforeEachRound) {
        List<Map<Comparison.Table, Comparison.Run>> rounds = new ArrayList<>();
        Runnable round = () -> {
            beforeEachRound.run();
            rounds.add(round(clients, query, rounds.size()));
        };
        repeat(round, 1, length.dividedBy(3));
        int warmUps = rounds.size();
        repeat(round, fewestRounds, length);
        return new Comparison(query.name(), rounds, warmUps);
    }

    private void repeat(Runnable round, int fewest, Duration time) {
        long startNanos = scheduler.nanoTime();
        for (int done = 0;
                done < fewest
                        || (done < MOST_ROUNDS && scheduler.since(startNanos).compareTo(time) < 0);
                done++) {
            round.run();
        }
    }

    private Map<Comparison.Table, Comparison.Run> round(
            Map<Comparison.Table, QueryShell> clients, EventQuery query, int round) {
        Comparison.Table[] tables = Comparison.Table.values();
        Map<Comparison.Table, Comparison.Run> runs = new EnumMap<>(Comparison.Table.class);
        for (int turn = 0; turn < tables.length; turn++) {
            Comparison.Table table = tables[(round + turn) % tables.length];
            QueryShell client = Objects.requireNonNull(clients.get(table));
            long clientBytes = client.bytesRead();
            double nodeBytes = bytesOfNodes();
            long cpuMillis = cpuMillis(client);
            QueryShell.Result result = client.sql(query.text().apply(round).formatted(table.address));
            runs.put(
                    table,
                    new Comparison.Run(
                            result,
                            cpuMillis(client) - cpuMillis,
                            client.bytesRead() - clientBytes,
                            bytesOfNodes() - nodeBytes));
        }
        return runs;
    }

    /** Of the client and all the nodes. */
    private long cpuMillis(QueryShell client) {
        return Stream.concat(Stream.of(client.process()), cluster.running().stream())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private double bytesOfNodes() {
        return cluster.nodes().stream()
                .mapToDouble(node -> Scrape.sum(node.url(), "tidemark_store_bytes_total"))
                .sum();
    }
}
