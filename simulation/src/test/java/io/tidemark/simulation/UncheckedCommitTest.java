package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A sequencer commits a named file with no fresh read before it, and with no look at the keys that it has stored. */
class UncheckedCommitTest {
    private static final ColumnDefinition ID = new ColumnDefinition("id", "long", true);
    private static final ColumnDefinition TAG = new ColumnDefinition("tag", "string", false);
    private static final ColumnDefinition MORE = new ColumnDefinition("more", "string", false);
    private static final Schema NARROW = Schemas.create(List.of(ID, TAG), List.of("id"));
    private static final Schema WIDE = Schemas.create(List.of(ID, TAG, MORE), List.of("id"));

    private final Turns turns = new Turns(Turns.StoreKind.AWS);

    @Test
    void aSuccessorRecordsNothingThatWasCheckedAgainstAnEarlierTerm() {
        onATable((first, stale) -> {
            Turns.Node second = succeed(first, new TableAltered(null, Map.of("a", "b"), List.of()));

            assertThat(commitInOwnTerm(first, stale, commitOf("late", NARROW, 1L, "new")))
                    .isEmpty();

            assertThat(rowsOn(second)).containsExactly(List.of(1L, "old"));
        });
    }

    @Test
    void aFileThatFitsOnlyTheSuccessorsColumnsIsNotRejected() {
        onATable((first, stale) -> {
            Turns.Node second = succeed(first, new TableAltered(new ColumnAdded(WIDE), Map.of(), List.of()));
            Commit commit = commitOf("wide", WIDE, 1L, "new", "more");

            assertThat(commitInOwnTerm(first, stale, commit)).isEmpty();

            turns.on(first.context(), () -> {
                TableState fresh = first.server().table("t");
                assertThat(first.server().wasRejected(fresh, commit)).isFalse();
                return partitionsOf(first)
                        .commit(fresh, commit, checked -> first.server().execute(fresh, checked));
            });
            assertThat(rowsOn(second)).containsExactly(List.of(1L, "new", "more"));
        });
    }

    @Test
    void keysThatTheStoreDroppedStillReplaceRowsAndAreSettled() {
        onATable((first, known) -> {
            long instant = commitInOwnTerm(first, known, commitOf("second", NARROW, 1L, "new"))
                    .orElseThrow()
                    .report()
                    .instant();
            List<PartKeys> written =
                    first.server().knownTable("t").orElseThrow().tail().keysBetween(instant - 1, instant);
            turns.objects().delete(List.of(written.getFirst().keys().slice().location()));

            assertThat(rowsOn(turns.startServer())).containsExactly(List.of(1L, "new"));

            turns.startWorker(1);
            turns.on(first.context(), () -> first.server().execute("t", new Compact(true)));
            assertThat(first.server()
                            .knownTable("t")
                            .orElseThrow()
                            .files()
                            .live()
                            .rows())
                    .isOne();
            assertThat(rowsOn(turns.startServer())).containsExactly(List.of(1L, "new"));
        });
    }

    private void onATable(BiConsumer<Turns.Node, TableState> test) {
        turns.run(_ -> {
            Turns.Node first = turns.startServer();
            test.accept(first, turns.on(first.context(), () -> {
                first.server().createTable(new TableDefinition("t", NARROW, Retention.DEFAULT));
                first.server().execute("t", commitOf("first", NARROW, 1L, "old"));
                return first.server().tableInOwnTerm("t").orElseThrow();
            }));
        });
    }

    private Turns.Node succeed(Turns.Node first, TableAltered change) {
        Turns.Node second = turns.startServer();
        turns.on(first.context(), () -> {
            first.server().handOver();
            return true;
        });
        turns.on(second.context(), () -> second.server().execute("t", new AlterTable(change)));
        return second;
    }

    private Optional<NewPartitions.Taken> commitInOwnTerm(Turns.Node node, TableState known, Commit commit) {
        return turns.on(
                node.context(),
                () -> partitionsOf(node)
                        .commitInOwnTerm(known, commit, checked -> node.server().execute(known, checked)));
    }

    private static NewPartitions partitionsOf(Turns.Node node) {
        return new NewPartitions(node.context(), node.server(), Turns.IMPORTS);
    }

    private Commit commitOf(String name, Schema schema, Object... row) {
        String location = Turns.LAKE + name + ".parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(schema.columns(), bytes);
        writer.write(row);
        writer.finish(location);
        turns.objects().put(location, bytes.toByteArray());
        return new Commit(name, List.of(), List.of(location), true);
    }

    private List<List<Object>> rowsOn(Turns.Node node) {
        return turns.on(node.context(), () -> {
            List<List<Object>> rows = new ArrayList<>();
            try (Answer answer = node.server().reader("t").scan(ReadOptions.LATEST)) {
                answer.forEachRemaining(row -> rows.add(List.of(row)));
            }
            return rows;
        });
    }
}
