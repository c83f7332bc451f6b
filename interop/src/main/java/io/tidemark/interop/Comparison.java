package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The runs of one query on the three tables. Those that warm up count for the answers, but not for the figures. */
record Comparison(String name, List<Map<Table, Run>> rounds, int warmUps) {
    static final String HEADING = "query | runs | rows | ms of plain, own, followed: median (range) | first ms"
            + " | planning ms | CPU ms | client's MB | nodes' MB";

    enum Table {
        PLAIN("source." + EventTables.PLAIN),
        OWN("fresh.default.own"),
        FOLLOWED("fresh.default.followed");

        final String address;

        Table(String address) {
            this.address = address;
        }
    }

    /** The nodes' share has what ingest cost them meanwhile. */
    record Run(QueryShell.Result result, long cpuMillis, long clientBytes, double nodeBytes) {
        List<String> answer() {
            return result.rows().stream().map(List::toString).sorted().toList();
        }
    }

    boolean agreed() {
        return rounds.stream()
                .allMatch(round -> round.values().stream()
                                .noneMatch(run -> run.answer().isEmpty())
                        && round.values().stream().map(Run::answer).distinct().count() == 1);
    }

    String row() {
        return String.join(
                " | ",
                agreed() ? name : name + " WRONG",
                String.valueOf(rounds.size() - warmUps),
                "%.0f".formatted(median(Table.PLAIN, run -> run.result().rows().size())),
                ofEach(this::times),
                ofEach(table -> "%.0f".formatted(figures(table, Comparison::millis, 0)[0])),
                medians("%.0f", run -> run.result().planningMillis()),
                medians("%.0f", Run::cpuMillis),
                medians("%.1f", run -> run.clientBytes() / 1e6),
                medians("%.0f", run -> run.nodeBytes() / 1e6));
    }

    /** Every run's milliseconds, in order. */
    ObjectNode toJson() {
        ObjectNode json = Json.object().put("warm_ups", warmUps).put("agreed", agreed());
        for (Table table : Table.values()) {
            Arrays.stream(figures(table, Comparison::millis, 0))
                    .mapToLong(Math::round)
                    .forEach(json.putArray(table.name().toLowerCase(Locale.ROOT))::add);
        }
        return json;
    }

    private String times(Table table) {
        var range = Arrays.stream(figures(table, Comparison::millis, warmUps)).summaryStatistics();
        return "%.0f (%.0f-%.0f)".formatted(median(table, Comparison::millis), range.getMin(), range.getMax());
    }

    private String medians(String format, ToDoubleFunction<Run> figure) {
        return ofEach(table -> format.formatted(median(table, figure)));
    }

    private double median(Table table, ToDoubleFunction<Run> figure) {
        double[] sorted =
                Arrays.stream(figures(table, figure, warmUps)).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private double[] figures(Table table, ToDoubleFunction<Run> figure, int fromRound) {
        return rounds.stream()
                .skip(fromRound)
                .map(round -> round.get(table))
                .mapToDouble(figure)
                .toArray();
    }

    private static String ofEach(Function<Table, String> text) {
        return Arrays.stream(Table.values()).map(text).collect(Collectors.joining(" "));
    }

    private static double millis(Run run) {
        return run.result().millis();
    }
}
