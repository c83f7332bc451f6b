package io.tidemark.timeline.state;

import io.tidemark.format.schema.Schema;
import org.pcollections.TreePMap;

/** What a table is, apart from its contents. The properties are for Iceberg clients. */
public record TableHeader(
        String id,
        String name,
        Schema schema,
        Retention retention,
        boolean dropped,
        TreePMap<String, String> properties) {
    public TableHeader(String id, String name, Schema schema, Retention retention, boolean dropped) {
        this(id, name, schema, retention, dropped, TreePMap.empty());
    }

    public TableHeader withProperties(TreePMap<String, String> changed) {
        return new TableHeader(id, name, schema, retention, dropped, changed);
    }

    public TableHeader withSchema(Schema changed) {
        return new TableHeader(id, name, changed, retention, dropped, properties);
    }

    public TableHeader asDropped() {
        return new TableHeader(id, name, schema, retention, true, properties);
    }
}
