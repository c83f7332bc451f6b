package io.tidemark.bench.operations;

import io.tidemark.client.Match;
import io.tidemark.client.TidemarkClient;

/** The client library, with rows as objects, written straight to the store. */
record JavaWay(TidemarkClient client) implements Way {
    @Override
    public void importFiles(String table, Inputs inputs) {
        client.table(table).importFiles("import", inputs.files()).instantOrThrow();
    }

    @Override
    public void write(String table, Inputs inputs) {
        client.table(table).writer().write("write", inputs.rows()).instantOrThrow();
    }

    @Override
    public void delete(String table, Inputs inputs) {
        client.table(table).writer().delete("delete", inputs.keys()).instantOrThrow();
    }

    @Override
    public long lookup(String table, String index, String value) {
        return client.table(table)
                .index(index)
                .lookup(Match.equalTo(value))
                .toList()
                .size();
    }

    @Override
    public long scan(String table) {
        return client.table(table).scan().stream().count();
    }

    @Override
    public boolean verify(String table, String index) {
        return client.table(table).index(index).verify().exact();
    }

    @Override
    public void compact(String table) {
        client.table(table).compact();
    }
}
