package io.tidemark.engine.query;

import io.tidemark.core.Allowance;
import io.tidemark.core.HeapLimit;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the keys by which a query tests and orders its rows. Their buffers grow to several times the longest value, so all its
 * conditions and steps share them, and they are counted. For one thread.
 */
final class QueryKeys {
    private record Use<T>(T terms, List<Column> columns) {}

    private final Allowance memory;
    private final KeyBuffer buffer;
    private final Map<Use<IndexTerms>, KeyBatchBuilder> ofTerms = new HashMap<>();
    private final Map<Use<List<Query.Order>>, SortKeys> ofOrders = new HashMap<>();

    QueryKeys(Allowance room) {
        this.memory = new HeapLimit("the keys by which a query tests and orders its rows").on(room);
        this.buffer = new KeyBuffer(memory);
    }

    /** Only to {@linkplain KeyBatchBuilder#visit visit} a row's keys. */
    KeyBatchBuilder ofTerm(IndexTerms term, List<Column> columns) {
        return ofTerms.computeIfAbsent(new Use<>(term, columns), _ -> term.keysOfRows(columns, buffer));
    }

    SortKeys ofOrder(List<Query.Order> order, List<Column> columns) {
        return ofOrders.computeIfAbsent(new Use<>(order, columns), _ -> new SortKeys(order, columns, memory));
    }
}
