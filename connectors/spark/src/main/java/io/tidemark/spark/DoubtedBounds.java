package io.tidemark.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.common.DynMethods;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionUtil;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;

/** Plans an Iceberg scan's files without the bounds of some fields. Its conditions still choose partitions, since Spark may not test those again. */
final class DoubtedBounds {
    private static final String GROUP = "org.apache.iceberg.ManifestGroup";

    private final Table table;
    private final boolean caseSensitive;
    private final boolean readsWholeFiles;
    private final Map<Integer, PartitionSpec> specs = new HashMap<>();
    private final Expression whole;
    private final Expression believed;
    private final boolean changesNothing;

    /** @param schema the one whose names the conditions have */
    DoubtedBounds(
            Table table,
            Schema schema,
            List<Expression> conditions,
            boolean caseSensitive,
            IntPredicate doubted,
            boolean readsWholeFiles) {
        this.table = table;
        this.caseSensitive = caseSensitive;
        this.readsWholeFiles = readsWholeFiles;
        table.specs()
                .forEach((id, spec) -> specs.put(
                        id,
                        spec.schema().sameSchema(schema)
                                ? spec
                                : spec.toUnbound().bind(schema, true)));
        List<Expression> kept = conditions.stream()
                .filter(condition ->
                        Binder.boundReferences(schema.asStruct(), List.of(condition), caseSensitive).stream()
                                        .noneMatch(doubted::test)
                                || specs.values().stream()
                                        .allMatch(spec ->
                                                ExpressionUtil.selectsPartitions(condition, spec, caseSensitive)))
                .toList();
        whole = conditions.stream().reduce(Expressions.alwaysTrue(), Expressions::and);
        believed = kept.stream().reduce(Expressions.alwaysTrue(), Expressions::and);
        changesNothing = kept.size() == conditions.size();
    }

    boolean changesNothing() {
        return changesNothing;
    }

    /** Reads the manifests again, unless the scan's own plan went by no doubted bounds. */
    List<FileScanTask> filesOf(Snapshot snapshot, Predicate<String> wanted) {
        List<FileScanTask> found = new ArrayList<>();
        if (changesNothing) {
            return found;
        }
        Map<Integer, Evaluator> partitions = new HashMap<>();
        try (CloseableIterable<FileScanTask> tasks = plan(snapshot)) {
            for (FileScanTask task : tasks) {
                if (wanted.test(task.file().location())
                        && partitions
                                .computeIfAbsent(task.file().specId(), this::testOfPartitions)
                                .eval(task.file().partition())) {
                    found.add(task);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return withoutThem(found);
    }

    /** A reader skips row groups by its task's condition. */
    List<FileScanTask> withoutThem(List<FileScanTask> tasks) {
        if (changesNothing) {
            return tasks;
        }
        return tasks.stream()
                .<FileScanTask>map(task -> new BaseFileScanTask(
                        task.file(),
                        task.deletes().toArray(DeleteFile[]::new),
                        SchemaParser.toJson(task.spec().schema()),
                        PartitionSpecParser.toJson(task.spec()),
                        ResidualEvaluator.of(
                                specs.get(task.file().specId()),
                                readsWholeFiles ? Expressions.alwaysTrue() : believed,
                                caseSensitive)))
                .toList();
    }

    /** No public scan can choose partitions by a condition whose bounds it leaves alone. */
    private CloseableIterable<FileScanTask> plan(Snapshot snapshot) {
        Object group = DynConstructors.builder()
                .loader(Table.class.getClassLoader())
                .hiddenImpl(GROUP, FileIO.class, Iterable.class, Iterable.class)
                .build()
                .newInstance(
                        table.io(),
                        inPartitions(snapshot.dataManifests(table.io())),
                        inPartitions(snapshot.deleteManifests(table.io())));
        method(group, "schemasById", Map.class).invoke(table.schemas());
        method(group, "specsById", Map.class).invoke(specs);
        method(group, "caseSensitive", boolean.class).invoke(caseSensitive);
        method(group, "filterData", Expression.class).invoke(believed);
        method(group, "ignoreDeleted").invoke();
        if (readsWholeFiles) {
            // Otherwise it leaves out the deletes of rows that do not match, and a rewrite would bring those back.
            method(group, "ignoreResiduals").invoke();
        }
        return method(group, "planFiles").invoke();
    }

    private List<ManifestFile> inPartitions(List<ManifestFile> manifests) {
        return manifests.stream()
                .filter(manifest -> ManifestEvaluator.forRowFilter(
                                whole, specs.get(manifest.partitionSpecId()), caseSensitive)
                        .eval(manifest))
                .toList();
    }

    private Evaluator testOfPartitions(int specId) {
        PartitionSpec spec = Objects.requireNonNull(specs.get(specId));
        return new Evaluator(
                spec.partitionType(), Projections.inclusive(spec, caseSensitive).project(whole), caseSensitive);
    }

    private static DynMethods.BoundMethod method(Object group, String name, Class<?>... parameters) {
        return DynMethods.builder(name).hiddenImpl(group.getClass(), parameters).build(group);
    }
}
