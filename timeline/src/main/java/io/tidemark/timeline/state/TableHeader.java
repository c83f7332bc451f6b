package io.tidemark.timeline.state;

import io.tidemark.core.FeatureLevel;
import io.tidemark.format.schema.Schema;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What a table is, apart from its contents.
 *
 * @param properties for Iceberg clients
 * @param level the {@link FeatureLevel} that its records may use
 */
public record TableHeader(
        String id,
        String name,
        Schema schema,
        Retention retention,
        boolean dropped,
        TreePMap<String, String> properties,
        int level) {
    public TableHeader {
        level = Math.max(level, FeatureLevel.FIRST);
    }

    public TableHeader(
            String id,
            String name,
            Schema schema,
            Retention retention,
            boolean dropped,
            TreePMap<String, String> properties) {
        this(id, name, schema, retention, dropped, properties, FeatureLevel.FIRST);
    }

    public TableHeader(String id, String name, Schema schema, Retention retention, boolean dropped) {
        this(id, name, schema, retention, dropped, TreePMap.empty());
    }

    public TableHeader withProperties(TreePMap<String, String> changed) {
        return new TableHeader(id, name, schema, retention, dropped, changed, level);
    }

    public <T> TableHeader noting(HeaderNote<T> note, T value) {
        return withProperties(properties.plusAll(note.of(value)));
    }

    public TableHeader withSchema(Schema changed) {
        return new TableHeader(id, name, changed, retention, dropped, properties, level);
    }

    public TableHeader withRetention(Retention changed) {
        return new TableHeader(id, name, schema, changed, dropped, properties, level);
    }

    public TableHeader atLevel(int raised) {
        return new TableHeader(id, name, schema, retention, dropped, properties, raised);
    }

    /** The header outlives the log, so it keeps the caller. */
    public TableHeader asDropped(boolean keepFiles, @Nullable String caller) {
        TableHeader gone = new TableHeader(id, name, schema, retention, true, properties, level);
        TableHeader kept = keepFiles ? gone.noting(HeaderNote.KEEP_FILES, true) : gone;
        return caller == null ? kept : kept.noting(HeaderNote.DROPPED_BY, caller);
    }

    /** Whether it was dropped with its objects left on the store. */
    public boolean keepsFiles() {
        return HeaderNote.KEEP_FILES.isIn(this);
    }
}
