package io.tidemark.engine.plan;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where the rows of a filter can be. Its caller takes that as files, as positions, or as copies of the rows. Each has every
 * matching row, and may have others.
 */
public final class Plan {
    private final Planner planner;
    private final Filter filter;
    private final @Nullable Selection selection;

    /** @param selection null for all files */
    Plan(Planner planner, Filter filter, @Nullable Selection selection) {
        this.planner = planner;
        this.filter = filter;
        this.selection = selection;
    }

    /** False if nothing that the table knows was of any use for the filter. */
    public boolean narrows() {
        return selection != null;
    }

    /** The names of those that find its rows. */
    public List<String> indexes() {
        return selection == null
                ? List.of()
                : selection
                        .cheapest()
                        .filter(cover -> !cover.isEmpty())
                        .or(() -> selection.covers().stream().findFirst())
                        .orElse(List.of())
                        .stream()
                        .map(matches -> matches.probe().index().name())
                        .distinct()
                        .toList();
    }

    /** How many rows it has, dead ones too. Empty unless indexes find them all, and they are not too many. */
    public OptionalLong countedRows() {
        long rows = selection == null ? Matches.MANY : selection.rows();
        return rows > RowFiles.MOST_ROWS ? OptionalLong.empty() : OptionalLong.of(rows);
    }

    /** Gives these columns of each live row, with its address. The rows must be {@linkplain #countedRows counted}. */
    public void forEachRow(List<Column> columns, ReadOptions options, ObjLongConsumer<Object[]> consumer) {
        MatchingRows.forEach(
                new RowFiles.Request(
                        planner.reader(), planner.state(), planner.at(), Objects.requireNonNull(selection), columns),
                options,
                consumer);
    }

    public boolean hasFewRows() {
        return selection != null && selection.rows() <= Selection.FEW_ROWS;
    }

    /** The ids of the files that may have a match, even a dead one. It reads nothing. */
    public Set<Long> candidates() {
        return selection != null
                ? selection.files()
                : planner.state()
                        .filesAt(planner.at())
                        .map(DataFile::id)
                        .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * The plan of those files that the caller has not ruled out by its own means. A value that was too common to count may
     * be rare in them.
     */
    public Plan among(LongPredicate kept) {
        Set<Long> before = candidates();
        Selection left =
                Selection.ofFiles(before.stream().filter(kept::test).collect(Collectors.toCollection(TreeSet::new)));
        if (selection == null) {
            return new Plan(planner, filter, left);
        }
        try {
            if (selection.rows() > RowFiles.MOST_ROWS && left.files().size() < before.size()) {
                return new Plan(planner, filter, planner.select(filter, left));
            }
        } catch (TidemarkException unusable) {
            // The plan is right as it is.
        }
        return new Plan(planner, filter, selection.and(left));
    }

    /** Those of some files that have a value outside their own bounds in one of these fields, which a client would skip. */
    public Set<Long> falselyBounded(Collection<Long> files, Collection<Column> fields) {
        ConfirmedBounds bounds = new ConfirmedBounds(planner.reader(), planner.state());
        return fields.stream()
                .filter(field -> !field.inList() && !field.type().nested() && !field.variant())
                .flatMap(field -> bounds.falseAmong(files, field).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** In id order. If the matches are few, it leaves out the files in which all are dead. */
    public List<DataFile> files() {
        Set<Long> ids =
                selection == null ? candidates() : selection.filesWithLiveMatches(planner.reader(), planner.at());
        return ids.stream()
                .map(id -> Objects.requireNonNull(planner.state().file(id)))
                .toList();
    }

    /** The live rows by their file's id. Empty unless indexes find them all, and they are not too many. */
    public Optional<SortedMap<Long, RoaringBitmap>> positions() {
        return selection == null || selection.rows() > RowFiles.MOST_ROWS
                ? Optional.empty()
                : selection.livePositions(planner.reader(), planner.at());
    }

    /**
     * These columns of the live rows, in a new file for each group that has any. Empty if whole files are better.
     *
     * @param groupOf a file, by its id
     */
    public <G> Optional<Map<G, ParquetSource>> rows(RowFiles copier, List<Column> columns, LongFunction<G> groupOf) {
        return selection == null
                ? Optional.empty()
                : copier.write(
                        new RowFiles.Request(planner.reader(), planner.state(), planner.at(), selection, columns),
                        groupOf);
    }
}
