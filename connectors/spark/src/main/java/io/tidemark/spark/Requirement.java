package io.tidemark.spark;

import io.tidemark.connector.Source;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.sql.catalyst.expressions.DynamicPruning;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;

/** {@code spark.tidemark.require-index}: a followed table is read through an index, or its query fails. */
final class Requirement {
    static final String SETTING = "spark.tidemark.require-index";

    private static final TreeNodeTag<Boolean> MET = new TreeNodeTag<>("tidemark.indexed");
    private static final TreeNodeTag<Boolean> NO_ANSWER = new TreeNodeTag<>("tidemark.noAnswer");

    /** A change finds its rows in one query, and rewrites their files in another, which needs no index. */
    private static final Map<Object, Set<Source>> FOUND_BY_CHANGES = Collections.synchronizedMap(new WeakHashMap<>());

    private Requirement() {}

    /** An index has turned this scan into that plan. */
    static void met(SourceScan<?> scan, LogicalPlan replacement) {
        Scala.nodes(replacement).forEach(node -> node.setTagValue(MET, true));
        scan.change()
                .ifPresent(change -> FOUND_BY_CHANGES
                        .computeIfAbsent(change, unused -> Collections.synchronizedSet(new HashSet<>()))
                        .add(scan.source()));
    }

    /** An index fits and has not answered, so false bounds may be why the scan has no file. */
    static void noteNoAnswer(SourceScan<?> scan) {
        scan.leaf().setTagValue(NO_ANSWER, true);
    }

    static void check(LogicalPlan plan) {
        if (Settings.requiresIndex(plan.conf())) {
            Set<LogicalPlan> chosen = Collections.newSetFromMap(new IdentityHashMap<>());
            Scala.nodes(plan)
                    .filter(Requirement::choosesFiles)
                    .forEach(filter -> chosen.add(filter.children().head()));
            Scala.nodes(plan)
                    .filter(node -> node.getTagValue(MET).isEmpty() && !chosen.contains(node))
                    .flatMap(node -> SourceScan.of(node).stream())
                    .forEach(Requirement::check);
        }
    }

    /** Above the scan that a change rewrites, such a filter holds the search for its files, which is checked in its place. */
    private static boolean choosesFiles(LogicalPlan node) {
        return node instanceof Filter filter
                && Scala.parts(filter).anyMatch(DynamicPruning.class::isInstance)
                && SourceScan.of(filter.child()).filter(SourceScan::isRewritten).isPresent();
    }

    private static boolean lacksAnIndex(SourceScan<?> scan) {
        return scan.leaf().getTagValue(NO_ANSWER).isDefined()
                ? scan.files().isEmpty() || scan.readsStoredFiles()
                : !HiddenMatches.areAskedFor() && scan.readsStoredFiles();
    }

    private static void check(SourceScan<?> scan) {
        Optional<Source> table = scan.searchedTable()
                .filter(source -> scan.change()
                        .map(FOUND_BY_CHANGES::get)
                        .filter(found -> found.contains(source))
                        .isEmpty());
        if (table.isPresent() && lacksAnIndex(scan)) {
            String reason = Explanation.linesOf(scan.leaf()).stream()
                    .map(line -> line.substring(scan.name().length() + 2))
                    .findFirst()
                    .orElse("no index");
            Settings.ofStatements(scan.leaf().conf()).client().refuseScan(table.get(), scan.name(), reason, SETTING);
        }
    }
}
