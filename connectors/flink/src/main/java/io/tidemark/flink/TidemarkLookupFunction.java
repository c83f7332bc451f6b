package io.tidemark.flink;

import io.tidemark.client.TidemarkClient;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.apache.flink.table.functions.FunctionContext;
import org.jspecify.annotations.Nullable;

/** One task's lookups. It chooses its index when it starts, so a restarted job outlives the one that it was planned with. */
public final class TidemarkLookupFunction extends AsyncLookupFunction {
    private static final long serialVersionUID = 1;

    private final Join join;
    private transient @Nullable TidemarkClient client;
    private transient @Nullable IndexLookup lookup;
    private transient @Nullable Batcher<List<Object>, Collection<RowData>> batcher;

    TidemarkLookupFunction(Join join) {
        this.join = join;
    }

    @Override
    public void open(FunctionContext context) {
        client = join.options().client().build();
        lookup = new IndexLookup(client, join);
        batcher = new Batcher<>(
                lookup::find,
                key -> key.stream().mapToInt(text -> text.toString().length()).sum());
    }

    @Override
    public CompletableFuture<Collection<RowData>> asyncLookup(RowData values) {
        Objects.requireNonNull(batcher).requireNoFailure();
        return Objects.requireNonNull(lookup)
                .keyOf((GenericRowData) values)
                .map(batcher::find)
                .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
    }

    @Override
    public void close() {
        if (batcher != null) {
            batcher.close();
        }
        if (client != null) {
            client.close();
        }
        if (batcher != null) {
            // So that the task's failure names the cause.
            batcher.requireNoFailure();
        }
    }
}
