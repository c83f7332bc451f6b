package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.FileCondition;
import io.tidemark.engine.plan.FileCopies;
import io.tidemark.engine.plan.FileStatistics;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.engine.plan.Selection;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Cells;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.RandomInstant;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A query engine: it has a server plan a filter, and must find every matching row in the files that the plan names. */
final class Planner {
    private final Client client;
    private final World world;
    private final Dice dice;

    Planner(Cluster cluster, Client client) {
        this.client = client;
        this.world = cluster.world();
        this.dice = world.dice();
    }

    void step() {
        TableState state = client.table();
        List<Index> ready =
                state.indexes().values().stream().filter(Index::ready).toList();
        if (ready.isEmpty()) {
            return;
        }
        Index index = dice.oneOf(ready);
        long at = dice.nextBoolean()
                ? state.instant()
                : RandomInstant.between(dice, state, state.horizon(), state.instant());
        Question question = Question.random(dice, client.oracle().model(), state.schema(), index);
        try {
            List<List<@Nullable Object>> rows =
                    client.ask("plan", (server, _) -> rowsOfPlan(server.reader(state), state, at, index, question));
            client.oracle().model().check("a plan for " + question, at, question::matches, rows);
        } catch (TidemarkException e) {
            boolean expired = (e.code() == ErrorCode.EXPIRED || e instanceof MissingObjectException)
                    && (at < client.oracle().state().horizon()
                            || Following.hasLost(client.oracle().state(), at));
            boolean dropped = !client.oracle().state().indexes().containsKey(index.id())
                    && Set.of(ErrorCode.NOT_FOUND, ErrorCode.NOT_READY, ErrorCode.INVALID)
                            .contains(e.code());
            if (!expired && !dropped && !client.oracle().explains(e)) {
                throw e;
            }
        }
    }

    private List<List<@Nullable Object>> rowsOfPlan(
            TableReader reader, TableState state, long at, Index index, Question question) {
        Probe probe = new Probe(index, question.condition());
        NodeContext context = reader.context();
        Set<Long> admitted = byStatistics(reader, state, at, probe);
        long counted = dice.among(2, 20, 10_000, 10_000);
        Selection selection = Selection.of(new MatchFinder(reader)
                .find(state, at, probe, admitted::contains, new MatchFinder.Limits(counted, 2 * counted)));
        List<Column> columns = state.schema().columns();
        Collection<ParquetSource> copies = new RowFiles(context)
                .write(new RowFiles.Request(reader, state, at, selection, columns), id -> id % 2)
                .filter(_ -> dice.nextBoolean())
                .map(Map::values)
                .orElse(null);
        if (copies == null) {
            Set<Long> files = selection.filesWithLiveMatches(reader, at);
            // The plan of a followed table names the source's own delete files.
            return state.following() != null
                    ? Reply.drain(reader.lookup(probe, files::contains, ReadOptions.LATEST.withAt(at)), () -> {})
                            .rows()
                    : liveRows(reader, state, at, files).stream()
                            .filter(question::matches)
                            .toList();
        }
        world.reach(RarePath.PLAN_OF_ROWS);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        copies.forEach(
                copy -> context.parquet().open(copy).rows(columns).forEachRemaining(row -> rows.add(Cells.row(row))));
        return rows;
    }

    /** As an engine reads whole files with their position deletes. */
    private static List<List<@Nullable Object>> liveRows(TableReader reader, TableState state, long at, Set<Long> ids) {
        List<DataFile> files =
                state.filesAt(at).filter(file -> ids.contains(file.id())).toList();
        Map<Long, RoaringBitmap> dead = reader.deadPositions(files, at);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (DataFile file : files) {
            // Some stand for the files that the engine would misread.
            if (file.id() % 4 == 3) {
                rows.addAll(rowsOfCopy(reader, state, file, Objects.requireNonNull(dead.get(file.id()))));
                continue;
            }
            Iterator<Object[]> all = reader.context()
                    .parquet()
                    .open(file.source())
                    .rows(state.schema().columns());
            for (int position = 0; all.hasNext(); position++) {
                Object[] row = all.next();
                if (!Objects.requireNonNull(dead.get(file.id())).contains(position)) {
                    rows.add(Cells.row(row));
                }
            }
        }
        return rows;
    }

    private static List<List<@Nullable Object>> rowsOfCopy(
            TableReader reader, TableState state, DataFile file, RoaringBitmap dead) {
        NodeContext context = reader.context();
        FileCopies.Copy copy = new FileCopies(context, reader.source(), state).of(file, dead);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        context.parquet()
                .open(context.parquet().inspectOwn(copy.location(), copy.size()))
                .rows(state.schema().columns())
                .forEachRemaining(row -> rows.add(Cells.row(row)));
        return rows;
    }

    private Set<Long> byStatistics(TableReader reader, TableState state, long at, Probe probe) {
        List<Long> files = state.filesAt(at).map(DataFile::id).toList();
        Column first = probe.index().spec().columns().getFirst();
        KeyEncoder encoder = new KeyEncoder(List.of(first));
        List<KeyRange> ranges = switch (probe.condition()) {
            case Condition.In in ->
                in.values().stream()
                        .map(value -> KeyRange.exactly(encoder.encode(new Object[] {Objects.requireNonNull(value[0])})))
                        .toList();
            case Condition.Prefix prefix -> List.of(encoder.prefix(prefix.leading()));
            case Condition.Range range -> List.of(encoder.range(range.from(), range.to()));
            default -> null;
        };
        if (ranges == null
                || state.following() != null
                || !probe.index().spec().terms().plain()) {
            return Set.copyOf(files);
        }
        IndexTerms term = IndexTerms.of(List.of(first));
        KeyRanges sorted = KeyRanges.of(new Condition.Encoded(ranges), "", new IndexSpec(0, Layout.SORTED, term, null));
        Set<Long> admitted = new TreeSet<>(files);
        admitted.removeAll(new FileStatistics(reader, state)
                .claiming(FileCondition.Rows.NONE, new FileCondition(term, sorted), files));
        world.reachIf(admitted.size() < files.size(), RarePath.FILE_RULED_OUT_BY_STATISTICS);
        return admitted;
    }
}
