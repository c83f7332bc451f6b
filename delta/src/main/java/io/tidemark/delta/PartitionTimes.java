package io.tidemark.delta;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.command.FollowCommand.NameZone;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps by which a table may be partitioned. Releases up to 0.5.0 took those with no zone for UTC, so a followed version
 * notes the feature level under which its files were bound. Below that of zones, an old worker may still have done it.
 *
 * @param partitioning the names of the present partition columns, if they are known
 * @param state of the table that follows, if it is known
 */
record PartitionTimes(
        Schema schema,
        @Nullable List<String> partitioning,
        @Nullable TableState state) {
    private static final String LEVEL = "level";

    PartitionTimes(DeltaLog.Latest latest, @Nullable TableState state) {
        this(latest.columns().schema(), latest.metadata().partitionColumns(), state);
    }

    @Nullable
    String zone() {
        return state == null
                ? null
                : HeaderNote.PARTITION_ZONE.in(state.header()).orElse(null);
    }

    /** For a version's listing. Through the source's mark they also wake a resting table that has yet to be checked. */
    Map<String, Integer> notes() {
        return columns().findAny().isEmpty() ? Map.of() : Map.of(LEVEL, level());
    }

    /** The retained versions may be of a time when the table was partitioned otherwise. */
    boolean mayHaveBeenGuessed(SourceSnapshot followed) {
        return state != null
                && columns().findAny().isPresent()
                && DeltaJson.read(followed.listing(), JsonNode.class)
                                .path(LEVEL)
                                .asInt()
                        < level()
                && hadTimes(state);
    }

    private boolean hadTimes(TableState table) {
        FileQuery withValues = FileQuery.with(FileTrait.WITH_PATH_VALUES);
        boolean now = columns()
                .anyMatch(column ->
                        partitioning == null || partitioning.stream().anyMatch(column.name()::equalsIgnoreCase));
        return table.files()
                .matching(now ? withValues : withValues.and(FileQuery.with(FileTrait.REMOVED)))
                .anyMatch(file -> areIn(file.source().binding()));
    }

    /** Both list the partition's values by their columns' ids, and a binding leaves out the nulls. */
    boolean lackAZone(Binding file, Provenance provenance) {
        List<Integer> ids = file.constants().keySet().stream().sorted().toList();
        List<String> texts = FileAction.partitionIn(provenance).stream()
                .filter(text -> !text.isEmpty())
                .toList();
        return columns()
                .map(column -> ids.indexOf(column.id()))
                .anyMatch(place -> place >= 0 && DeltaLayout.lacksAZone(texts.get(place)));
    }

    private boolean areIn(Binding file) {
        return columns().map(Column::id).anyMatch(file.constants()::containsKey);
    }

    private int level() {
        return Math.min(state == null ? FeatureLevel.NEWEST : state.header().level(), NameZone.FEATURE_LEVEL);
    }

    private Stream<Column> columns() {
        return schema.columns().stream().filter(column -> column.type() == Type.Primitive.TIMESTAMPTZ);
    }
}
