package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Dice;
import io.tidemark.timeline.state.TableHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An ingest job, with all the habits that real ones have. */
final class Writer {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private final Client client;
    private final Dice dice;
    private final RowMaker rows;
    private final List<Write> earlier = new ArrayList<>();
    private final double unawareness;
    private final double updating;
    private @Nullable TableSpec spec;

    /** {@code unawareness} is how often it writes with no regard to the indexes that there are now. */
    Writer(Client client, Dice dice, RowMaker rows, double unawareness) {
        this.client = client;
        this.dice = dice;
        this.rows = rows;
        this.unawareness = unawareness;
        this.updating = dice.among(0.0, 0.0, 0.2, 0.7);
    }

    void step() {
        if (!earlier.isEmpty() && dice.chance(0.15)) {
            Write old = dice.nextBoolean() ? earlier.getLast() : dice.oneOf(earlier);
            commit(dice.chance(0.7) ? old : client.newRequest(old.cargo(), old.upsert()));
            return;
        }
        Write write = prepare();
        earlier.add(write);
        switch (dice.nextInt(20)) {
            case 0 -> {
                // Abandoned, unless it is picked for a repeat.
            }
            case 1, 2 -> commitLater(dice.millis(500, 20_000), write);
            case 3, 4 -> {
                commitLater(
                        Duration.ZERO, dice.nextBoolean() ? write : client.newRequest(write.cargo(), write.upsert()));
                commit(write);
            }
            default -> commit(write);
        }
    }

    /** Commits files that were written elsewhere. If the table was never written, they may repeat keys. */
    void importFiles() {
        Schema schema = client.table().schema();
        commit(client.newRequest(
                Stream.generate(() -> client.writeFile(schema, rows.rows(schema)))
                        .limit(dice.between(1, 8))
                        .toList(),
                false));
    }

    private Write prepare() {
        boolean unaware = dice.chance(unawareness);
        if (spec == null || !unaware || dice.chance(0.2)) {
            spec = client.table().spec();
        }
        TableSpec known = unaware && dice.nextBoolean()
                ? new TableSpec(
                        spec.id(),
                        spec.instant(),
                        spec.schema(),
                        dice.nextBoolean() ? List.of() : asFirstReleaseSees(spec))
                : spec;
        int count = dice.among(1, 1, 1, 2, 3);
        int files = unaware && dice.chance(0.3) ? dice.between(1, count) : 0;
        List<Cargo> cargo = new ArrayList<>();
        while (cargo.size() < count - files) {
            cargo.add(upload(known, unaware));
        }
        while (cargo.size() < count) {
            cargo.add(client.writeFile(known.schema(), rows.rows(known.schema())));
        }
        return client.newRequest(cargo, dice.nextBoolean());
    }

    private Cargo upload(TableSpec known, boolean unaware) {
        Schema schema = known.schema();
        TableHeader table = client.oracle().state().header();
        // The log does not show whether a marker that was past its time kept an update out.
        boolean markersLast = table.retention().requestSeconds() >= 3600;
        boolean timedDeletes =
                schema.ranked() && (markersLast || table.retention().eraseSeconds() > 0);
        if (schema.keyed() && dice.chance(0.2)) {
            return timedDeletes && dice.chance(0.8)
                    ? client.upload(known, PartKind.RANKED_DELETES, rows.timedKeys(schema))
                    : client.upload(known, PartKind.DELETES, rows.keys(schema));
        }
        if (schema.keyed()
                && table.level() == FeatureLevel.NEWEST
                && (markersLast || !timedDeletes)
                && dice.chance(updating)) {
            List<Integer> named = rows.columnsOfAnUpdate(schema);
            return client.uploadUpdates(known, named, rows.updates(schema, named));
        }
        // A writer of 0.5.0 knows of no latest_by and no partitions. The model finds an ignored row by its place in its
        // cargo.
        Schema understood = unaware ? schema.withLatestBy(0) : schema;
        TableSpec seen = new TableSpec(
                known.id(),
                known.instant(),
                unaware || schema.ranked() ? understood.withPartitionBy(List.of()) : understood,
                known.indexes());
        return client.upload(seen, PartKind.ROWS, dice.chance(0.02) ? List.of() : rows.rows(schema));
    }

    private void commitLater(Duration delay, Write write) {
        client.process().launch(() -> {
            client.process().sleep(delay);
            commit(write);
        });
    }

    void commit(Write write) {
        try {
            while (!Client.succeeds(() -> client.commit(write)) && dice.chance(0.8)) {
                client.process().sleep(RETRY_PAUSE);
            }
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.REFUSED
                    && e.code() != ErrorCode.EXPIRED
                    && !Oracle.refusesToWipe(e)
                    && !Oracle.refusesToChoose(e)) {
                throw e;
            }
        }
    }

    /** A writer of release 0.1 ignores what an index includes, and its paths and functions. */
    private static List<IndexSpec> asFirstReleaseSees(TableSpec table) {
        return table.indexes().stream()
                .map(index -> new IndexSpec(
                        index.id(),
                        index.layout(),
                        index.columns().stream().map(Column::withoutPath).toList()))
                .toList();
    }
}
