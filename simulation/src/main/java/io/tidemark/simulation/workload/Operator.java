package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.AbortIndex;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.CreateIndexes;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.world.Dice;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Builds, limits, aborts and drops indexes, adds columns, asks for compaction and cleanup, and may drop the table. */
final class Operator {
    private static final int MOST_INDEXES = 3;
    private static final int MOST_COLUMNS = 7;
    private static final List<List<String>> TERMS = List.of(
            List.of("load.code"),
            List.of("lower(no_spaces(load.code))"),
            List.of("lower(tag)"),
            List.of("upper(id)"),
            List.of("words(tag)"),
            List.of("leg", "words(load.code)"),
            List.of("load.parcels[].code"),
            List.of("load.parcels[].kg"),
            List.of("lower(load.parcels[].code)", "load.parcels[].kg"),
            List.of("tag", "load.parcels[].kg"));
    private static final Set<ErrorCode> OVERTAKEN = Set.of(ErrorCode.EXISTS, ErrorCode.NOT_FOUND, ErrorCode.REFUSED);

    private final Client client;
    private final Dice dice;
    private final Oracle oracle;

    Operator(Cluster cluster, Client client) {
        this.client = client;
        this.dice = cluster.world().dice();
        this.oracle = client.oracle();
    }

    void step() {
        TableState state = client.table();
        List<Index> indexes = List.copyOf(state.indexes().values());
        try {
            switch (dice.nextInt(10)) {
                case 0, 1 -> client.execute(new Compact(dice.chance(0.3)));
                case 2, 3 ->
                    oracle.checkCleanup(() -> client.execute(
                            new Clean(dice.chance(0.25) ? null : dice.among(0L, 0L, 3L), dice.chance(0.3))));
                case 4 -> {
                    if (dice.chance(0.03)) {
                        client.execute(new DropTable());
                    } else {
                        addColumn(state.schema());
                    }
                }
                default -> {
                    if (dice.nextInt(MOST_INDEXES) >= indexes.size()) {
                        plan(state);
                    } else {
                        alter(dice.oneOf(indexes));
                    }
                }
            }
        } catch (TidemarkException e) {
            if (!OVERTAKEN.contains(e.code()) && !oracle.explains(e)) {
                throw e;
            }
        }
    }

    private void addColumn(Schema schema) {
        if (schema.columns().size() < MOST_COLUMNS) {
            client.execute(new AddColumn(
                    new ColumnDefinition("added" + schema.columns().size(), "long", false)));
        }
    }

    private void plan(TableState state) {
        IndexPlanned first = anyIndex(state.schema());
        IndexPlanned second = anyIndex(state.schema());
        boolean both = state.header().level() >= FeatureLevel.declaredOn(CreateIndexes.class)
                && !first.name().equals(second.name())
                && dice.chance(0.3);
        client.execute(CreateIndex.of(both ? List.of(first, second) : List.of(first)));
    }

    private IndexPlanned anyIndex(Schema schema) {
        List<String> columns = dice.among(
                List.of("id"),
                List.of("id", "leg"),
                List.of("tag"),
                List.of("tag", "leg"),
                List.of(flatNameOf(schema.columns().getLast())));
        if (dice.chance(0.3)) {
            columns = dice.oneOf(TERMS);
        }
        Layout layout = dice.among(Layout.SORTED, Layout.HASH);
        // Settling uses this one, so it needs to be common.
        if (schema.keyed() && dice.chance(0.3)) {
            columns = schema.keyColumns().stream().map(Column::name).toList();
            layout = dice.among(Layout.HASH, Layout.HASH, Layout.SORTED);
        }
        List<String> include = layout == Layout.SORTED && dice.chance(0.6)
                ? Stream.of("serial", flatNameOf(dice.oneOf(schema.columns())))
                        .distinct()
                        .toList()
                : List.of();
        // The name says what the index is, so a question stays valid if it is dropped and built again.
        String name = (String.join("-", columns) + "." + layout + "." + String.join("-", include))
                .replaceAll("[()\\[\\]]|load\\.", "");
        return new IndexPlanned(client.process().uniqueName(), name, columns, layout, dice.among(0, 0, 5, 30), include);
    }

    private static String flatNameOf(Column column) {
        return column.name() + (column.type().nested() ? ".code" : "");
    }

    private void alter(Index index) {
        if (index.building()) {
            client.execute(dice.<Command>among(
                    new AbortIndex(index.id()),
                    new DropIndex(index.id()),
                    new LimitIndex(index.id(), 0),
                    new LimitIndex(index.id(), 10)));
        } else if (!index.ready() || dice.chance(0.3)) {
            client.execute(new DropIndex(index.id()));
        }
    }
}
