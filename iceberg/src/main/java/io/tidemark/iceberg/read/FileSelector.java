package io.tidemark.iceberg.read;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.plan.FileStatistics;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.engine.plan.Selection;
import io.tidemark.format.schema.Values;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the files that can hold a filter's rows, by the values in paths, then by statistics, then through the ready indexes. */
final class FileSelector {

    private final CatalogTable table;
    private final long at;
    private final boolean caseSensitive;

    FileSelector(CatalogTable table, long at, boolean caseSensitive) {

        this.table = table;
        this.at = at;
        this.caseSensitive = caseSensitive;
    }

    /** Narrows a selection down, where null stands for all files. Negations never do: engines differ on NaN and null. */
    @Nullable
    Selection select(Expression filter, @Nullable Selection among) {
        if (filter.op() == Expression.Operation.FALSE) {
            return Selection.ofFiles(Set.of());
        }
        if (filter instanceof Or or) {
            Selection files = among == null ? null : Selection.ofFiles(among.files());
            return select(or.left(), files) instanceof Selection left
                            && select(or.right(), files) instanceof Selection right
                    ? both(among, left.or(right))
                    : among;
        }
        List<Expression> terms = conjuncts(filter).toList();
        List<ColumnFilter> conditions = terms.stream()
                .flatMap(term -> term instanceof UnboundPredicate<?> predicate
                        ? ColumnFilter.of(predicate, table.iceberg(), caseSensitive).stream()
                        : Stream.empty())
                .toList();
        List<Map.Entry<Index, IndexProbe>> probes = probes(conditions);
        Selection selection = byStatistics(conditions, probes, byPath(conditions, among));
        for (Map.Entry<Index, IndexProbe> probe : probes) {
            if (!isNarrow(selection)) {
                selection = byIndex(new Probe(probe.getKey(), probe.getValue().condition()), selection);
            }
        }
        for (Expression term : terms) {
            if (term instanceof Or && !isNarrow(selection)) {
                selection = select(term, selection);
            }
        }
        return selection;
    }

    /** A further lookup could cost more than it saves. */
    private static boolean isNarrow(@Nullable Selection selection) {
        return selection != null && selection.files().size() <= 1 && selection.rows() <= Selection.FEW_ROWS;
    }

    /** The most selective index first: equalities before ranges, and more columns before fewer. */
    private List<Map.Entry<Index, IndexProbe>> probes(List<ColumnFilter> conditions) {
        Set<ColumnFilter> answered = new HashSet<>();
        Comparator<IndexProbe> selective = Comparator.comparing(FileSelector::isEquality)
                .thenComparing(probe -> probe.answered().size())
                .reversed();
        return table.state().indexes().values().stream()
                .filter(Index::ready)
                .flatMap(
                        index -> IndexProbe.of(index.spec(), conditions).map(probe -> Map.entry(index, probe)).stream())
                .sorted(Map.Entry.comparingByValue(selective))
                .filter(probe -> answered.addAll(probe.getValue().answered()))
                .toList();
    }

    private static boolean isEquality(IndexProbe probe) {
        return probe.condition() instanceof Condition.In;
    }

    private Selection byIndex(Probe probe, @Nullable Selection among) {
        return both(
                among,
                Selection.of(new MatchFinder(table.reader())
                        .find(
                                table.state(),
                                at,
                                probe,
                                id -> among == null || among.files().contains(id),
                                RowFiles.limitsFor(table.reader().context(), table.state(), probe, among))));
    }

    /** A followed table's manifests have statistics already, and an equality on an index needs none. */
    private @Nullable Selection byStatistics(
            List<ColumnFilter> conditions, List<Map.Entry<Index, IndexProbe>> probes, @Nullable Selection among) {
        Selection selection = among;
        for (ColumnFilter condition : conditions) {
            boolean indexed = probes.stream()
                    .map(Map.Entry::getValue)
                    .anyMatch(probe -> isEquality(probe) && probe.answered().contains(condition));
            if (!indexed && table.state().following() == null && !(condition instanceof ColumnFilter.IsNull)) {
                Set<Long> admitted = new FileStatistics(table.reader(), table.state())
                        .admitting(
                                filesOf(selection).map(DataFile::id).toList(),
                                condition.column(),
                                IndexProbe.rangesOf(condition));
                selection = both(selection, Selection.ofFiles(admitted));
            }
        }
        return selection;
    }

    /** Leaves out the files whose path holds a value that the filter rules out. */
    private @Nullable Selection byPath(List<ColumnFilter> conditions, @Nullable Selection among) {
        List<ColumnFilter> onPaths = conditions.stream()
                .filter(condition -> table.iceberg().inPaths(condition.column()))
                .toList();
        if (onPaths.isEmpty()) {
            return among;
        }
        Map<Map<Integer, String>, Boolean> verdicts = new HashMap<>();
        Set<Long> admitted = filesOf(among)
                .filter(file -> verdicts.computeIfAbsent(
                        file.source().binding().constants(),
                        constants -> onPaths.stream().allMatch(condition -> admits(condition, constants))))
                .map(DataFile::id)
                .collect(Collectors.toCollection(TreeSet::new));
        return both(among, Selection.ofFiles(admitted));
    }

    private static boolean admits(ColumnFilter condition, Map<Integer, String> constants) {
        String text = constants.get(condition.column().id());
        return text == null
                || IndexProbe.matches(condition, Values.parse(condition.column().type(), text));
    }

    private Stream<DataFile> filesOf(@Nullable Selection selection) {
        return selection == null
                ? table.state().filesAt(at)
                : selection.files().stream()
                        .map(id -> Objects.requireNonNull(table.state().file(id)));
    }

    private static Selection both(@Nullable Selection first, Selection second) {
        return first == null ? second : second.and(first);
    }

    private static Stream<Expression> conjuncts(Expression filter) {
        return filter instanceof And and
                ? Stream.concat(conjuncts(and.left()), conjuncts(and.right()))
                : Stream.of(filter);
    }
}
