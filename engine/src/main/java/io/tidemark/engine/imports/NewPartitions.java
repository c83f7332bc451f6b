package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.SharedInspection;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;

/** Lets the files of a later commit keep columns in their paths, as those of an imported folder do. */
public record NewPartitions(NodeContext context, Server server, ImportPolicy policy) {
    private static final int PARALLEL_READS = 32;

    /** The files of a folder that the table has not taken yet. A file that is named by itself is never left out. */
    public List<String> filesAt(String place, String name) {
        List<String> files = policy.expand(context.store(), place);
        String location = policy.check(place);
        if (files.contains(location)) {
            return files;
        }
        TableState table = server.table(name);
        List<String> fresh =
                files.stream().filter(table.ledger()::canStillCommit).toList();
        for (String file : fresh) {
            for (String column : PathValues.below(Locations.asFolder(location), file)
                    .byName()
                    .keySet()) {
                if (table.schema().columns().stream()
                        .noneMatch(known -> known.name().equalsIgnoreCase(column))) {
                    throw ErrorCode.INVALID.error("Cannot import " + file + ": its path gives the unknown column '"
                            + column + "'. Add it to the table first, or name the folders below it.");
                }
            }
        }
        return fresh;
    }

    /** Returns the same commit, with its files bound to the values in their paths if they have any. */
    public Commit resolve(String name, Commit commit) {
        if (commit.files().stream().noneMatch(file -> file.contains("="))) {
            return commit;
        }
        TableState table = server.table(name);
        List<String> files = commit.files().stream().map(policy::check).toList();
        // The ledger answers for what was committed before, even if the files are gone by now.
        if (table.ledger()
                        .judge(new Ledger.Claim(commit.requestId(), List.of(), files))
                        .isPresent()
                || files.stream()
                        .allMatch(file -> PathValues.below("", file)
                                .bind(table.schema(), List.of())
                                .constants()
                                .isEmpty())) {
            return commit;
        }
        ParquetFiles parquet = context.parquet();
        List<SharedInspection.Offer> offers = context.scheduler()
                .map(
                        files,
                        PARALLEL_READS,
                        file -> new SharedInspection.Offer(
                                file, PathValues.below("", file).bind(table.schema(), parquet.fieldsOf(file))));
        List<ParquetSource> sources = new SharedInspection(context, server.board(), table.id(), table.schema())
                .inspect(offers, PARALLEL_READS);
        declare(table, sources);
        return new Commit(
                commit.requestId(),
                commit.parts(),
                List.of(),
                commit.upsert(),
                new CatalogFiles(table.id(), sources, null, SnapshotTerms.NONE),
                commit.imports());
    }

    private void declare(TableState table, List<ParquetSource> sources) {
        String before = table.header().properties().getOrDefault(PathColumns.PROPERTY, "");
        String after = PathColumns.adding(before, sources.stream().map(ParquetSource::binding));
        if (!after.equals(before)) {
            // Bound to the instant that it was worked out from, so that it cannot undo another commit's addition.
            server.execute(
                    table,
                    new AlterTable(new TableAltered(null, Map.of(PathColumns.PROPERTY, after), List.of()))
                            .asOf(table::instant));
        }
    }
}
