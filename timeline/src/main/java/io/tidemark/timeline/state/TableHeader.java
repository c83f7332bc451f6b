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
    private static final String KEEP_FILES = "tidemark.keep-files";

    public TableHeader(String id, String name, Schema schema, Retention retention, boolean dropped) {
        this(id, name, schema, retention, dropped, TreePMap.empty());
    }

    public TableHeader withProperties(TreePMap<String, String> changed) {
        return new TableHeader(id, name, schema, retention, dropped, changed);
    }

    public TableHeader withSchema(Schema changed) {
        return new TableHeader(id, name, changed, retention, dropped, properties);
    }

    public TableHeader asDropped(boolean keepFiles) {
        return new TableHeader(
                id, name, schema, retention, true, keepFiles ? properties.plus(KEEP_FILES, "true") : properties);
    }

    /** Whether it was dropped with its objects left on the store. */
    public boolean keepsFiles() {
        return properties.containsKey(KEEP_FILES);
    }
}
