package io.tidemark.spark;

import io.tidemark.connector.Indexes;
import io.tidemark.connector.Plan;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.PlannedFile;
import io.tidemark.connector.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.DynamicPruningSubquery;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Tidemark about one scan, and makes what replaces it. Whatever goes wrong, the scan stays as it was. */
final class IndexedScan<F> {
    private static final Logger LOG = LoggerFactory.getLogger(IndexedScan.class);
    private static final Set<String> NO_ANSWER = Set.of("snapshot_unknown", "unavailable");
    private static final int MOST_FILES_WITH_NO_BOUNDS = 64;

    private final SourceScan<F> scan;
    private final Statement statement;
    private final List<Attribute> output;
    private boolean restored;

    private IndexedScan(SourceScan<F> scan, Statement statement) {
        this.scan = scan;
        this.statement = statement;
        output = statement.columnsOf(scan.leaf());
    }

    static LogicalPlan of(LogicalPlan leaf, List<Demand> demands, Statement statement) {
        return SourceScan.of(leaf)
                .map(scan -> new IndexedScan<>(scan, statement)
                        .narrowOrExplain(demands, conditions -> conditions.of(demands)))
                .orElse(leaf);
    }

    static LogicalPlan ofTop(LogicalPlan leaf, TopRows top, Statement statement) {
        return SourceScan.of(leaf)
                .map(scan ->
                        new IndexedScan<>(scan, statement).narrowOrExplain(List.of(), conditions -> conditions.of(top)))
                .orElse(leaf);
    }

    static void leave(LogicalPlan node, String reason) {
        SourceScan.of(node).ifPresent(scan -> unchanged(scan, reason));
    }

    private LogicalPlan narrowOrExplain(List<Demand> demands, Function<Conditions, Optional<Conditions.Said>> saying) {
        try {
            return narrow(demands, saying);
        } catch (NoIndex e) {
            return unchanged(String.valueOf(e.getMessage()));
        } catch (Exception | LinkageError e) {
            if (e instanceof InterruptedException
                    || (e instanceof SparkThrowable job && "SPARK_JOB_CANCELLED".equals(job.getCondition()))) {
                throw e;
            }
            LOG.warn("Cannot use an index of {}", scan.name(), e);
            return unchanged(e.toString().lines().findFirst().orElseThrow());
        }
    }

    private LogicalPlan unchanged(String reason) {
        return unchanged(scan, reason);
    }

    private static LogicalPlan unchanged(SourceScan<?> scan, String reason) {
        return Explanation.note(scan.leaf(), List.of(scan.name() + ": no index: " + reason));
    }

    private LogicalPlan narrow(List<Demand> demands, Function<Conditions, Optional<Conditions.Said>> saying) {
        PlanClient client = Settings.of(scan.leaf().conf()).client();
        boolean required = Settings.requiresIndex(scan.leaf().conf());
        Indexes indexes = Settings.indexesOf(scan.source(), scan.leaf().conf());
        if (indexes.list().isEmpty()) {
            throw new NoIndex(String.valueOf(indexes.reason()));
        }
        if (statement.needsPruning(scan.leaf())) {
            throw new NoIndex(RuntimeFilters.NEEDED);
        }
        Optional<Conditions.Said> filter = saying.apply(new Conditions(scan, indexes));
        if (filter.isEmpty()) {
            // An earlier attempt's reason says more.
            return Explanation.linesOf(scan.leaf()).isEmpty()
                    ? unchanged("no condition or join fits an index")
                    : scan.leaf();
        }
        PlanRequest usual = scan.request(filter.get().filter());
        PlanRequest request = required ? usual.withAnyRows() : usual;
        List<Attribute> stored = output.stream()
                .filter(attribute -> scan.derived(attribute).isEmpty())
                .toList();
        List<Column> columns = stored.stream()
                .flatMap(attribute -> scan.column(attribute).stream())
                .filter(Column::canBeServed)
                // Spark itself reads what it may store again. The index only says where the keys are.
                .filter(column -> !statement.stores() || filter.get().namesAllOf(column))
                .toList();
        Plan plan = columns.size() == stored.size() && !scan.skipsBadFiles()
                ? client.rows(
                        request,
                        columns.stream()
                                .map(column -> new Term(column.field(), column.type()))
                                .toList())
                : client.positions(request);
        if (plan instanceof Plan.Rows rows) {
            return ofRows(rows.indexes(), ReplyRows.read(rows.parquet(), columns));
        }
        if (plan instanceof Plan.Files files) {
            return ofFiles(files, demands, indexes.fieldsOf(files.indexes())::contains);
        }
        Plan.NoHelp none = (Plan.NoHelp) plan;
        if (required && NO_ANSWER.contains(none.reason()) && scan.goesByBoundsOf(field -> true)) {
            Requirement.noteNoAnswer(scan);
        }
        throw new NoIndex(none.message());
    }

    /** No bound of a doubted field keeps the scan, or a rewrite that it searches for, from a file with matches. */
    private Map<String, F> filesAt(Set<String> locations, IntPredicate doubted) {
        Map<String, F> planned = FilesByLocation.of(scan, locations);
        Set<String> missing = locations.stream()
                .filter(location -> !planned.containsKey(location))
                .map(FilesByLocation::name)
                .collect(Collectors.toSet());
        if (missing.isEmpty() || !scan.restore(missing, doubted)) {
            return planned;
        }
        restored = true;
        statement.rewritesOf(scan.source()).forEach(rewrite -> rewrite.restore(missing, doubted));
        Set<String> wanted = new HashSet<>(locations);
        if (HiddenMatches.areAskedFor()) {
            wanted.removeAll(planned.keySet());
        }
        return FilesByLocation.of(scan, wanted);
    }

    /** With matches in many files, bounds on other fields than the indexes' count, or Spark might read far more than with no index. */
    private LogicalPlan ofFiles(Plan.Files plan, List<Demand> demands, IntPredicate indexed) {
        boolean few = plan.files().size() <= MOST_FILES_WITH_NO_BOUNDS
                && plan.files().stream().allMatch(file -> file.positions() != null);
        IntPredicate doubted = few ? field -> true : indexed;
        Map<String, F> found =
                filesAt(plan.files().stream().map(PlannedFile::location).collect(Collectors.toSet()), doubted);
        List<F> kept = List.copyOf(found.values());
        if (kept.isEmpty()) {
            return ofRows(plan.indexes(), List.of());
        }
        String share = kept.size() + " of " + scan.files().size() + " files";
        Map<String, int[]> positions = new HashMap<>();
        for (PlannedFile planned : plan.files()) {
            F file = found.get(planned.location());
            if (file != null && planned.positions() != null) {
                positions.put(scan.location(file), planned.positions());
            }
        }
        Optional<LogicalPlan> picked =
                positions.size() == kept.size() ? scan.at(kept, doubted, positions) : Optional.empty();
        if (picked.isPresent()) {
            int count = positions.values().stream()
                    .mapToInt(ofFile -> ofFile.length)
                    .sum();
            return noted(picked.get(), plan.indexes(), rows(count) + ", read by Spark from " + share);
        }
        if (kept.size() == scan.files().size() && !scan.goesByBoundsOf(doubted)) {
            throw new NoIndex("Spark must read the matching rows itself, and every file has some");
        }
        if (!restored && demands.stream().anyMatch(demand -> demand.subject() instanceof DynamicPruningSubquery)) {
            throw new NoIndex("Spark must read the matching rows itself, and will prune partitions");
        }
        return noted(scan.of(kept, doubted), plan.indexes(), share);
    }

    private static String rows(int count) {
        return count + (count == 1 ? " row" : " rows");
    }

    private LogicalPlan ofRows(List<String> indexes, List<ReplyRows.Row> rows) {
        Map<String, List<ReplyRows.Row>> byFile = rows.stream()
                .sorted(Comparator.comparingLong(ReplyRows.Row::position))
                .collect(Collectors.groupingBy(ReplyRows.Row::file));
        List<Optional<SourceScan.Derived<F>>> derived =
                output.stream().map(scan::derived).toList();
        List<HeldRows.OfFile> files = scan.inParallel(
                List.copyOf(filesAt(byFile.keySet(), field -> true).entrySet()),
                file -> complete(file.getValue(), Objects.requireNonNull(byFile.get(file.getKey())), derived));
        int count = files.stream().mapToInt(file -> file.rows().size()).sum();
        String description = "TidemarkScan(indexes=" + indexes + ", rows=" + count + ")";
        return noted(HeldRows.relation(scan.name(), description, output, files), indexes, rows(count));
    }

    private HeldRows.OfFile complete(F file, List<ReplyRows.Row> found, List<Optional<SourceScan.Derived<F>>> derived) {
        List<Long> positions =
                found.stream().map(ReplyRows.Row::position).distinct().toList();
        if (positions.size() < found.size()) {
            throw new NoIndex("the snapshot lists a file twice");
        }
        List<Optional<List<@Nullable Object>>> known = derived.stream()
                .map(column -> column.map(values -> values.at(file, positions)))
                .toList();
        List<InternalRow> rows = new ArrayList<>();
        for (ReplyRows.Row row : found) {
            Iterator<@Nullable Object> stored = row.values().iterator();
            @Nullable Object[] values = new Object[known.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = known.get(i).isPresent() ? known.get(i).get().get(rows.size()) : stored.next();
            }
            rows.add(new GenericInternalRow(values));
        }
        return new HeldRows.OfFile(scan.inputName(file), rows);
    }

    private LogicalPlan noted(LogicalPlan replacement, List<String> indexes, String gain) {
        String line = scan.name() + ": index " + String.join(", ", indexes) + ": " + gain;
        LOG.info("{}", line);
        Requirement.met(scan, replacement);
        if (restored) {
            HiddenMatches.noteRestoredFiles(replacement);
        }
        return Explanation.note(replacement, List.of(line));
    }
}
