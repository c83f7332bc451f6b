package io.tidemark.iceberg.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;

/** Finds the files that can hold a filter's rows, through the ready indexes and the values in paths. */
final class FileSelector {
    private final CatalogTable table;
    private final long at;
    private final boolean caseSensitive;

    FileSelector(CatalogTable table, long at, boolean caseSensitive) {
        this.table = table;
        this.at = at;
        this.caseSensitive = caseSensitive;
    }

    /** File ids, or empty if no index narrows the filter down. Negations never do: engines differ on NaN and null. */
    Optional<Set<Long>> select(Expression filter) {
        if (filter.op() == Expression.Operation.FALSE) {
            return Optional.of(new TreeSet<>());
        }
        if (filter instanceof Or or) {
            return select(or.left())
                    .flatMap(left -> select(or.right()).map(right -> {
                        left.addAll(right);
                        return left;
                    }));
        }
        List<Expression> terms = conjuncts(filter).toList();
        List<ColumnFilter> conditions = terms.stream()
                .flatMap(term -> term instanceof UnboundPredicate<?> predicate
                        ? ColumnFilter.of(predicate, table.iceberg(), caseSensitive).stream()
                        : Stream.empty())
                .toList();
        Stream<Supplier<Optional<Set<Long>>>> alternatives =
                terms.stream().filter(Or.class::isInstance).map(term -> () -> select(term));
        Stream<Supplier<Optional<Set<Long>>>> paths = Stream.of(() -> byPath(conditions));
        return intersect(Stream.of(paths, lookups(conditions), alternatives)
                .flatMap(Function.identity())
                .toList());
    }

    /** The most selective index first: equalities before ranges, and more columns before fewer. */
    private Stream<Supplier<Optional<Set<Long>>>> lookups(List<ColumnFilter> conditions) {
        Set<ColumnFilter> answered = new HashSet<>();
        Comparator<IndexProbe> selective = Comparator.comparing(
                        (IndexProbe probe) -> probe.condition() instanceof Condition.In)
                .thenComparing(probe -> probe.answered().size())
                .reversed();
        return table.state().indexes().values().stream()
                .filter(Index::ready)
                .flatMap(
                        index -> IndexProbe.of(index.spec(), conditions).map(probe -> Map.entry(index, probe)).stream())
                .sorted(Map.Entry.comparingByValue(selective))
                .map(probe -> () -> answered.addAll(probe.getValue().answered())
                        ? lookUp(probe.getKey(), probe.getValue())
                        : Optional.empty());
    }

    private Optional<Set<Long>> lookUp(Index index, IndexProbe probe) {
        try {
            return Optional.of(
                    table
                            .reader()
                            .filesWithMatches(index.name(), columns -> conditionFor(index, columns, probe), at)
                            .stream()
                            .map(DataFile::id)
                            .collect(Collectors.toCollection(TreeSet::new)));
        } catch (TidemarkException e) {
            // The index was dropped meanwhile. The plan is right without it.
            if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.NOT_READY) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static Condition conditionFor(Index index, List<Column> columns, IndexProbe probe) {
        if (!columns.equals(index.spec().columns())) {
            throw ErrorCode.NOT_FOUND.error("Index '" + index.name() + "' has been replaced");
        }
        return probe.condition();
    }

    /** Leaves out the files whose path holds a value that the filter rules out. */
    private Optional<Set<Long>> byPath(List<ColumnFilter> conditions) {
        List<ColumnFilter> onPaths = conditions.stream()
                .filter(condition -> table.iceberg().inPaths(condition.column()))
                .toList();
        if (onPaths.isEmpty()) {
            return Optional.empty();
        }
        Map<Map<Integer, String>, Boolean> verdicts = new HashMap<>();
        return Optional.of(table.state()
                .filesAt(at)
                .filter(file -> verdicts.computeIfAbsent(
                        file.source().binding().constants(),
                        constants -> onPaths.stream().allMatch(condition -> admits(condition, constants))))
                .map(DataFile::id)
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    private static boolean admits(ColumnFilter condition, Map<Integer, String> constants) {
        String text = constants.get(condition.column().id());
        return text == null
                || IndexProbe.matches(condition, Values.parse(condition.column().type(), text));
    }

    private static Optional<Set<Long>> intersect(List<Supplier<Optional<Set<Long>>>> selections) {
        Set<Long> common = null;
        for (Supplier<Optional<Set<Long>>> selection : selections) {
            Optional<Set<Long>> files = selection.get();
            if (common == null) {
                common = files.orElse(null);
            } else {
                files.ifPresent(common::retainAll);
            }
            // A further lookup could cost more than the client's reading of one file.
            if (common != null && common.size() <= 1) {
                break;
            }
        }
        return Optional.ofNullable(common);
    }

    private static Stream<Expression> conjuncts(Expression filter) {
        return filter instanceof And and
                ? Stream.concat(conjuncts(and.left()), conjuncts(and.right()))
                : Stream.of(filter);
    }
}
