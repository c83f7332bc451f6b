package io.tidemark.timeline.state;

import io.tidemark.format.schema.Schema;

/** What a table is, apart from its contents. */
public record TableHeader(String id, String name, Schema schema, Retention retention, boolean dropped) {
    public TableHeader withSchema(Schema changed) {
        return new TableHeader(id, name, changed, retention, dropped);
    }

    public TableHeader asDropped() {
        return new TableHeader(id, name, schema, retention, true);
    }
}
