package io.tidemark.engine.lookup;

import io.tidemark.core.Lookahead;
import io.tidemark.engine.Fanout;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.SlicedTail;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.TableState;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans a table that will never be settled again, however long its tail. */
public final class DroppedRows {
    private DroppedRows() {}

    public static Answer scan(TableReader reader) {
        NodeContext node = reader.context();
        TableState state = reader.source().fresh();
        // The tails of live tables need most of the room.
        long keysPerSlice = Math.max(1, node.settings().tailHeapKeys() / 4);
        if (state.tail().keyCount() <= keysPerSlice) {
            return reader.scan(ReadOptions.LATEST);
        }
        SlicedTail tail =
                new SlicedTail(Readers.of(node), new Fanout(node.scheduler(), node.store()), state, keysPerSlice);
        PageToken start = PageToken.first(state, state.instant(), state.id().hashCode(), false);
        List<Column> columns = state.schema().columns();
        ReadTrace trace = new ReadTrace(false);
        ResumingRows.Query query = (_, after, room) -> survivors(
                Scan.rows(tail.withoutTail(), _ -> true, columns, after.lastAddress(), Long.MAX_VALUE, room, trace),
                tail);
        ResumingRows rows = new ResumingRows(node.scheduler(), new Recovery(reader.source()), query, state, start);
        return new Answer(start, columns, ReadOptions.LATEST, trace, rows);
    }

    private static Iterator<Row> survivors(Iterator<Row> rows, SlicedTail tail) {
        return new Lookahead<>() {
            @Override
            protected @Nullable Row read() {
                while (rows.hasNext()) {
                    Row row = rows.next();
                    if (!tail.kills(row.address())) {
                        return row;
                    }
                }
                return null;
            }
        };
    }
}
