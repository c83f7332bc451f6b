package io.tidemark.engine.deletion;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.task.Output;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.RowCondition;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindMatchesTest {
    @Test
    void findsANullThatALargeImportBroughtIntoTheKey() {
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));
        TableState table = StateMachine.apply(
                TableState.UNBORN, new TableCreated(new TableHeader("id", "t", schema, Retention.DEFAULT, false)), 0);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(List.of(new Column(1, "id", Type.Primitive.LONG, false)), bytes);
        writer.write(new Object[] {null});
        DataFile file = new DataFile(7, writer.finish("file"), 1, 0, DataFile.NOT_REMOVED, 0, null);
        MemoryStore store = new MemoryStore();
        store.put("file", bytes.toByteArray());
        RowCondition isNull = DeleteWhere.of(table, "r", "id", _ -> new Condition.IsNull())
                .deletion()
                .condition();

        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext node = new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 0),
                    (_, _, _) -> new byte[0],
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);

            assertThat(new FindMatches(
                                    isNull,
                                    List.of(file),
                                    new Output(table.paths().workPrefix(1)),
                                    null)
                            .run(node)
                            .whole())
                    .containsExactly(7L);
        }
    }
}
