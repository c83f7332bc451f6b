package io.tidemark.cli.write;

import io.tidemark.cli.common.InputFile;
import io.tidemark.cli.common.InputOptions;
import io.tidemark.client.CommitOutcome;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.MediaType;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that uploads parts and commits them together. */
abstract class UploadingCommand extends CommittingCommand {
    @Mixin
    InputOptions input;

    @Option(
            names = "--direct",
            negatable = true,
            description =
                    "Upload straight to the store, not through a server. Default: only for a local cluster on a folder.")
    private @Nullable Boolean direct;

    private long rows;
    private Consumer<Map<String, String>> onDurations = _ -> {};
    private Consumer<List<String>> onUnknownLevels = _ -> {};
    private boolean keyed;

    /** Returns the parts, in order. */
    abstract List<String> upload(TableWriter writer, InputRules rules);

    abstract String summary(long rows, String table);

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        onDurations = units -> holdToUnits(client, table, units);
        onUnknownLevels = paths -> checkLevels(client, table, paths);

        List<String> parts;
        try (ObjectStore store = directStore(client)) {
            TableInfo info = table.info();
            keyed = !info.key().isEmpty();
            parts = upload(store == null ? table.writer() : table.writer(store), rulesOf(info));
        } catch (TidemarkException unusable) {
            // The rows of its own first run may be why the input is refused now.
            reportRepeat(instantOfFirstRun(table, unusable));
            return;
        }
        CommitOutcome.Done done = commit(requestId -> table.commit(requestId, parts));
        if (done.repeated()) {
            reportRepeat(done.instant());
            return;
        }
        report(
                Json.object().put("instant", done.instant()).put("rows", rows),
                summary(rows, table.name()) + " at instant " + done.instant() + ".");
    }

    /** So that a unit which does not fit is refused before the upload. */
    private static void holdToUnits(TidemarkClient client, Table table, Map<String, String> units) {
        client.post("/v1/tables/" + table.name() + "/durations", Map.of("units", units, "in_parts", true));
    }

    private static void checkLevels(TidemarkClient client, Table table, List<String> paths) {
        client.post("/v1/tables/" + table.name() + "/input/check", Map.of("paths", paths));
    }

    private long instantOfFirstRun(Table table, TidemarkException unusable) {
        try {
            if (unusable.code() == ErrorCode.INVALID) {
                return earlierInstant(requestId -> table.commit(requestId, List.of()))
                        .orElseThrow(() -> unusable);
            }
        } catch (TidemarkException neverCommitted) {
            // An empty commit is refused unless its id is known.
        }
        throw unusable;
    }

    final List<String> uploadFiles(
            TableWriter writer, PartKind kind, InputRules rules, Omissions.Said said, List<String> names) {
        List<InputFile> files =
                names.stream().map(name -> input.file(terminal(), name)).toList();
        Schema schema = new Schema(writer.columns(), List.of());
        List<String> unclear = PathLevels.unclearAmongCopied(
                schema,
                keyed,
                files.stream()
                        .filter(file -> keyed || file.type() == MediaType.PARQUET)
                        .flatMap(file -> file.locations().stream())
                        .toList());
        if (!unclear.isEmpty()) {
            onUnknownLevels.accept(unclear);
        }
        List<String> parts = new ArrayList<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            for (InputFile file : files) {
                Omissions omissions = new Omissions(said);
                InputRules ofFile = (keyed ? rules.reportingTo(omissions) : rules)
                        .after(said)
                        .forPart(writer.schema(), kind);
                try (Stream<Object[]> read =
                        file.rows(writer.columns(kind), scheduler, ofFile, onDurations.andThen(omissions::addUnits))) {
                    parts.addAll(uploadRows(writer, kind, read, omissions));
                }
            }
        }
        return parts;
    }

    final List<String> uploadRows(TableWriter writer, PartKind kind, Stream<Object[]> read, Omissions omissions) {
        return writer.prepareAll(kind, read.peek(row -> rows++).iterator(), omissions);
    }

    private @Nullable ObjectStore directStore(TidemarkClient client) {
        if (direct == null ? !connection().local(terminal()) : !direct) {
            return null;
        }
        StoreConfig config = client.storeConfig();
        return direct != null || "file".equals(config.main().getScheme()) ? Stores.open(config) : null;
    }

    /** Any last columns of a table that has no note of them may have been added under a running writer. */
    private static InputRules rulesOf(TableInfo table) {
        boolean replacesRows = !table.key().isEmpty() && table.storedRows() > 0;
        int expected = Objects.requireNonNullElse(table.expectedColumns(), 1);
        InputRules rules =
                new InputRules(table.name(), Set.copyOf(table.guessedColumns()), replacesRows ? expected : 0);
        return table.refusesMissingColumns() ? rules.requiring(expected) : rules;
    }
}
