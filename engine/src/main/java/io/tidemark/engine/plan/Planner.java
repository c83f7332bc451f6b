package io.tidemark.engine.plan;

import io.tidemark.core.HeapAccount;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a filter at one instant of an own or a followed table: by the values in paths, by bounds that are known to be true, through
 * the ready indexes, and last by bounds that it must first confirm.
 */
public final class Planner {
    /** Up to here each alternative is narrowed by all its conditions. */
    private static final int FEW_ALTERNATIVES = 16;

    /** Files that their bounds in a field would rule out, if those were confirmed. */
    private record Doubt(Column field, Set<Long> files) {}

    private final TableReader reader;
    private final TableState state;
    private final long at;
    private final @Nullable Long mostRows;
    private final ConfirmedBounds confirmed;
    /** For the keys of each probe. */
    private long mostKeyBytes;

    public Planner(TableReader reader, TableState state, long at) {
        this(reader, state, at, null);
    }

    /** @param mostRows how many matches to count, or null for as many as cost less to fetch than a scan */
    public Planner(TableReader reader, TableState state, long at, @Nullable Long mostRows) {
        state.checkReadable(at);
        this.reader = reader;
        this.state = state;
        this.at = at;
        this.mostRows = mostRows;
        this.confirmed = new ConfirmedBounds(reader, state);
    }

    /** @param memory claims the heap for all the keys that the plan may seek, before any is made */
    public Plan plan(Filter filter, LongConsumer memory) {
        long room = reader.context().scheduler().heap().sizeOf(HeapAccount.PLANS);
        mostKeyBytes = room;
        long needed = keyBytesOf(filter);
        while (needed > room) {
            mostKeyBytes /= 4;
            needed = keyBytesOf(filter);
        }
        memory.accept(needed);
        return new Plan(this, filter, select(filter, null));
    }

    private long keyBytesOf(Filter filter) {
        List<Filter> terms = filter.conjuncts();
        long own = probes(Filter.comparisonsAmong(terms)).stream()
                .mapToLong(probe -> probe.getValue().heapBytes())
                .sum();
        return own
                + terms.stream()
                        .flatMap(
                                term -> term instanceof Filter.AnyOf any ? any.alternatives().stream() : Stream.empty())
                        .mapToLong(this::keyBytesOf)
                        .sum();
    }

    /** Those of the files in which each value is known to be null or to meet the condition, so that no row needs the test. */
    public Set<Long> proving(Filter.Comparison bound, Collection<Long> files) {
        Set<Long> claiming = new FileStatistics(reader, state).claiming(FileCondition.Rows.ALL, bound.ofFiles(), files);
        return confirmed.trueAmong(claiming, bound.field(), false);
    }

    TableReader reader() {
        return reader;
    }

    TableState state() {
        return state;
    }

    long at() {
        return at;
    }

    /** Narrows a selection down, where null stands for all files. */
    @Nullable
    Selection select(Filter filter, @Nullable Selection among) {
        return filter instanceof Filter.AnyOf any
                ? selectAny(any.alternatives(), among)
                : selectAll(filter.conjuncts(), among);
    }

    private @Nullable Selection selectAny(List<Filter> alternatives, @Nullable Selection among) {
        Selection files = among == null ? null : Selection.ofFiles(among.files());
        Selection any = Selection.ofFiles(Set.of());
        Map<Long, List<KeyRange>> batches = new TreeMap<>();
        for (Filter alternative : alternatives) {
            if (alternatives.size() > FEW_ALTERNATIVES && addToBatch(alternative, batches)) {
                continue;
            }
            if (!(select(alternative, files) instanceof Selection one)) {
                return among;
            }
            any = any.or(one);
        }
        for (Map.Entry<Long, List<KeyRange>> batch : batches.entrySet()) {
            any = any.or(
                    byIndex(new Probe(state.index(batch.getKey()), new Condition.Encoded(batch.getValue())), files));
        }
        return both(among, any);
    }

    /** A join on several columns has an alternative for each key. Those that one index answers share a search. */
    private boolean addToBatch(Filter alternative, Map<Long, List<KeyRange>> byIndexId) {
        List<Map.Entry<Index, IndexProbe>> probes = probes(Filter.comparisonsAmong(alternative.conjuncts()));
        if (probes.size() != 1) {
            return false;
        }
        Index index = probes.getFirst().getKey();
        byIndexId
                .computeIfAbsent(index.id(), _ -> new ArrayList<>())
                .addAll(KeyRanges.of(probes.getFirst().getValue().condition(), index.name(), index.spec())
                        .ranges());
        return true;
    }

    private @Nullable Selection selectAll(List<Filter> terms, @Nullable Selection among) {
        List<Filter.Comparison> conditions = Filter.comparisonsAmong(terms);
        List<Map.Entry<Index, IndexProbe>> probes = probes(conditions);
        Selection few = among == null ? byRecordKey(probes) : null;
        List<Doubt> doubts = new ArrayList<>();
        Selection selection = byStatistics(conditions, probes, byPath(conditions, few == null ? among : few), doubts);
        for (Map.Entry<Index, IndexProbe> probe : probes.subList(few == null ? 0 : 1, probes.size())) {
            if (!isNarrow(selection)) {
                selection = byIndex(new Probe(probe.getKey(), probe.getValue().condition()), selection);
            }
        }
        for (Filter term : terms) {
            if (term instanceof Filter.AnyOf && !isNarrow(selection)) {
                selection = select(term, selection);
            }
        }
        // Fetching the rows that an index has counted costs less than reading a column of their files.
        return selection == null || selection.rows() <= RowFiles.MOST_ROWS ? selection : confirm(doubts, selection);
    }

    private Selection confirm(List<Doubt> doubts, Selection among) {
        Set<Long> left = new TreeSet<>(among.files());
        for (Doubt doubt : doubts) {
            doubt.files.retainAll(left);
            left.removeAll(confirmed.trueAmong(doubt.files, doubt.field, true));
        }
        return doubts.isEmpty() ? among : both(among, Selection.ofFiles(left));
    }

    /** Paths and statistics take a pass over the files, so a large table first asks its record-key index. */
    private @Nullable Selection byRecordKey(List<Map.Entry<Index, IndexProbe>> probes) {
        if (state.files().paged() == null
                || probes.isEmpty()
                || !probes.getFirst().getValue().isEquality()
                || !probes.getFirst().getKey().spec().encodesKeyOf(state.schema())) {
            return null;
        }
        Probe probe = new Probe(
                probes.getFirst().getKey(), probes.getFirst().getValue().condition());
        Selection found = byIndex(probe, null);
        return found.rows() < Matches.MANY ? found : null;
    }

    /** A further lookup could cost more than it saves. */
    private static boolean isNarrow(@Nullable Selection selection) {
        return selection != null && selection.files().size() <= 1 && selection.rows() <= Selection.FEW_ROWS;
    }

    /** The most selective index first: equalities before ranges, more columns before fewer, and then fewer functions. */
    private List<Map.Entry<Index, IndexProbe>> probes(List<Filter.Comparison> conditions) {
        Set<Filter.Comparison> answered = new HashSet<>();
        Comparator<IndexProbe> selective = Comparator.comparing(IndexProbe::isEquality)
                .thenComparing(probe -> probe.answered().size())
                .reversed();
        return state.indexes().values().stream()
                .filter(Index::ready)
                .sorted(Comparator.comparing(
                        index -> index.spec().terms().functions().size()))
                .flatMap(index ->
                        IndexProbe.of(index.spec(), conditions, mostKeyBytes)
                                .map(probe -> Map.entry(index, probe))
                                .stream())
                .sorted(Map.Entry.comparingByValue(selective))
                .filter(probe -> answered.addAll(probe.getValue().answered()))
                .toList();
    }

    private Selection byIndex(Probe probe, @Nullable Selection among) {
        return both(
                among,
                Selection.of(new MatchFinder(reader)
                        .find(
                                state,
                                at,
                                probe,
                                id -> among == null || among.files().contains(id),
                                mostRows == null
                                        ? RowFiles.limitsFor(reader.context(), state, probe, among)
                                        : RowFiles.limitsFor(mostRows))));
    }

    /** A followed table's manifests have statistics already, and an equality on an index needs none. */
    private @Nullable Selection byStatistics(
            List<Filter.Comparison> conditions,
            List<Map.Entry<Index, IndexProbe>> probes,
            @Nullable Selection among,
            List<Doubt> doubts) {
        Selection selection = among;
        for (Filter.Comparison condition : conditions) {
            boolean indexed = probes.stream()
                    .map(Map.Entry::getValue)
                    .anyMatch(probe -> probe.isEquality() && probe.answered().contains(condition));
            if (!indexed
                    && state.following() == null
                    && !(condition.condition() instanceof Condition.Contains)
                    && condition.ofFiles() instanceof FileCondition test
                    && test.boundedColumn().isPresent()) {
                Set<Long> files = filesOf(selection).map(DataFile::id).collect(Collectors.toCollection(TreeSet::new));
                Set<Long> outside = new FileStatistics(reader, state).claiming(FileCondition.Rows.NONE, test, files);
                Set<Long> ruledOut = confirmed.trueAmong(outside, condition.field(), false);
                files.removeAll(ruledOut);
                outside.removeAll(ruledOut);
                if (!outside.isEmpty()) {
                    doubts.add(new Doubt(condition.field(), outside));
                }
                selection = both(selection, Selection.ofFiles(files));
            }
        }
        return selection;
    }

    /** Leaves out the files whose path holds a value that the filter rules out. */
    private @Nullable Selection byPath(List<Filter.Comparison> conditions, @Nullable Selection among) {
        Set<Integer> inPaths = PathColumns.of(state.header().properties()).stream()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        List<FileCondition> onPaths = conditions.stream()
                .filter(condition -> condition.term().plain()
                        && inPaths.contains(condition.field().id()))
                .map(Filter.Comparison::ofFiles)
                .toList();
        // A followed table's manifests have its partitions.
        if (onPaths.isEmpty() || state.following() != null) {
            return among;
        }
        Map<Map<Integer, String>, Boolean> verdicts = new HashMap<>();
        Set<Long> admitted = filesOf(among)
                .filter(file -> verdicts.computeIfAbsent(
                        file.source().binding().constants(),
                        _ -> onPaths.stream().noneMatch(test -> test.byPath(file.source()) == FileCondition.Rows.NONE)))
                .map(DataFile::id)
                .collect(Collectors.toCollection(TreeSet::new));
        return both(among, Selection.ofFiles(admitted));
    }

    private Stream<DataFile> filesOf(@Nullable Selection selection) {
        return selection == null
                ? state.filesAt(at)
                : selection.files().stream().map(id -> Objects.requireNonNull(state.file(id)));
    }

    private static Selection both(@Nullable Selection first, Selection second) {
        return first == null ? second : second.and(first);
    }
}
