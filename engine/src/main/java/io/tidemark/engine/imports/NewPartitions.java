package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.commit.SharedInspection;
import io.tidemark.engine.imports.FirstImportKeys.Duplicate;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.EarlyFooters;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.RowInput;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.PropertyChanges;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the files of a later commit keep columns in their paths, as those of an imported folder do, and holds them to its {@link DurationUnits}. */
public record NewPartitions(NodeContext context, Server server, ImportPolicy policy) {
    private static final Logger LOG = LoggerFactory.getLogger(NewPartitions.class);
    private static final int PARALLEL_READS = 32;
    private static final int PARALLEL_FAR_READS = 256;
    private static final int MOST_FILES_CHECKED_TWICE = 64;
    private static final int MOST_FILES_READ_AHEAD = 8;
    private static final int FILES_ASKED_FOR_A_UNIT = 32;
    private static final Duration LONGEST_WAIT_FOR_A_SEQUENCER = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(50);

    /** @param uncheckedKeys whether it is a first import whose rows may share a record key */
    public record Taken(ReportedCommit.Report report, boolean uncheckedKeys) {}

    /** @param unverified taken files that may have been rewritten or given up since, with nothing left to tell by */
    public record NewFiles(List<String> files, List<String> unverified) {}

    private enum KeyCheck {
        NOT_NEEDED,
        PASSED,
        SKIPPED
    }

    private record Checked(Commit commit, KeyCheck keys) {}

    private record Found(SharedInspection.Offer offer, Map<String, String> units, Set<String> timesOfDay) {
        Found at(String location) {
            return new Found(new SharedInspection.Offer(location, offer.binding()), units, timesOfDay);
        }
    }

    private record Judged(String folder, FileOutline outline, Found found) {}

    /** The file of that name, or the data files of a folder. */
    public List<String> filesAt(String place) {
        return policy.expand(server.fileRoom().listing(context.store(), context.scheduler()), place);
    }

    /** The files of a folder that the table has not taken yet. A file that is named by itself is never left out. */
    public NewFiles filesAt(String place, String name) {
        Map<String, ObjectInfo> listed = new HashMap<>();
        List<String> files = policy.expand(
                new ForwardingStore(server.fileRoom().listing(context.store(), context.scheduler())) {
                    @Override
                    public List<ObjectInfo> list(String folder, int limit) {
                        List<ObjectInfo> objects = super.list(folder, limit);
                        objects.forEach(object -> listed.put(object.location(), object));
                        return objects;
                    }
                },
                place);
        String location = policy.check(place);
        if (files.size() == 1 && policy.check(files.getFirst()).equals(location)) {
            return new NewFiles(files, List.of());
        }
        TableState table = server.table(name);
        // A link that is passed over as taken must not stand for other values than its file gave.
        List<String> real = context.scheduler().map(files, PARALLEL_READS, file -> realPath(table, file)).stream()
                .distinct()
                .toList();
        new MissingFiles(context, server, table).requireNoneBelow(Locations.asFolder(location), listed.keySet());
        List<String> fresh = new TakenFiles(context, table, () -> server.table(name)).untaken(real);
        if (!fresh.isEmpty()) {
            new MissingFiles(context, server, table).requireOriginals(Locations.asFolder(location), listed.keySet());
        }
        Set<String> taken = new LinkedHashSet<>(real);
        fresh.forEach(taken::remove);
        listed.keySet().retainAll(taken);
        List<String> behindLinks =
                taken.stream().filter(file -> !listed.containsKey(file)).toList();
        context.scheduler()
                .map(behindLinks, PARALLEL_READS, context.store()::stat)
                .forEach(file -> file.ifPresent(found -> listed.put(found.location(), found)));
        List<String> unverified = new RewrittenFiles(context, table).requireNoneAmong(listed);
        PathLevels.checkBelow(Locations.asFolder(location), table.header(), fresh);
        return new NewFiles(fresh, unverified);
    }

    /** Checks a commit's files, binds them to the values in their paths, and has {@code execute} commit them. */
    public Taken commit(TableState table, Commit commit, Function<ReportedCommit, ReportedCommit.Report> execute) {
        return server.fileRoom().during(FileRoom.weightOf(commit.files()), () -> {
            FooterSteps footers = new FooterSteps(context, policy, table.name());
            Checked checked = check(table, commit, footers);
            ReportedCommit.Report report = execute.apply(new ReportedCommit(checked.commit));
            footers.delete();
            if (checked.keys == KeyCheck.PASSED && !report.repeated()) {
                // Another first import may have come before this one.
                noteDistinctKeys(server, table, report.instant(), now -> isFirstWrite(now, report.instant()));
            }
            return new Taken(report, checked.keys == KeyCheck.SKIPPED);
        });
    }

    /**
     * As {@link #commit}, from the state of {@link Server#tableInOwnTerm}. The slot's own check then stands in for a fresh read.
     * Empty if the caller must make that read after all, and commit again.
     */
    public Optional<Taken> commitInOwnTerm(
            TableState table, Commit commit, Function<ReportedCommit, ReportedCommit.Report> execute) {
        if (commit.imports() || Committed.neverWritten(table) || commit.files().size() > MOST_FILES_CHECKED_TWICE) {
            return Optional.empty();
        }
        Checked checked;
        try {
            checked = bindAny(table, commit, new FooterSteps(context, policy, table.name()));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // The files may fit what a successor has made of the table.
            return Optional.empty();
        }
        try {
            return Optional.of(new Taken(execute.apply(new ReportedCommit(checked.commit.onlyInTermOf(table))), false));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE
                    || server.reader(table).source().known().leader().epoch()
                            == table.leader().epoch()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** For one commit, whose footers are then read beside the fresh read of its table. */
    public NewPartitions readingAhead(Commit commit) {
        if (commit.files().size() > MOST_FILES_READ_AHEAD) {
            return this;
        }
        try {
            List<String> files = commit.files().stream().map(policy::check).toList();
            ObjectStore store = new EarlyFooters(context.store(), context.scheduler(), files);
            return new NewPartitions(context.with(context.scheduler(), store), server, policy);
        } catch (TidemarkException refusedLater) {
            return this;
        }
    }

    private static boolean isFirstWrite(TableState table, long instant) {
        return table.file(0) instanceof DataFile first && first.addedAt() == instant;
    }

    /** Without the note the key is only in doubt, so a failure here must not fail the caller's request. */
    public static void noteDistinctKeys(Server server, TableState table, long instant, Predicate<TableState> checked) {
        try {
            TableState now = server.reader(table).source().fresh();
            if (DistinctKeys.areInDoubt(now) && !DistinctKeys.areNoted(now) && checked.test(now)) {
                server.execute(now, new AlterTable(TableAltered.notingDistinctKeys(instant, now)));
            }
        } catch (TidemarkException e) {
            LOG.warn("Cannot note that the keys of table {} are distinct: {}", table.name(), e.getMessage());
        }
    }

    /** Returns the same commit, with its files bound to the values in their paths if they have any. */
    public Commit resolve(TableState table, Commit commit) {
        return check(table, commit, new FooterSteps(context, policy, table.name())).commit;
    }

    private NewPartitions during(TableState table, Commit commit) {
        ObjectStore store = commit.imports() || Committed.neverWritten(table)
                ? context.store()
                : DoubledStore.ifDistant(context.store(), context.scheduler());
        return new NewPartitions(context.during(TakeIn.of(store)), server, policy);
    }

    /** A request to a bucket mostly waits. Hundreds of busy threads would starve the server's pings. */
    public static int parallelFooters(NodeContext context, String someFile) {
        return Locations.isFileUri(someFile) && context.store().distance().near() ? PARALLEL_READS : PARALLEL_FAR_READS;
    }

    private Checked check(TableState table, Commit commit, FooterSteps footers) {
        try {
            return bindAny(table, commit, footers);
        } catch (TidemarkException unusable) {
            if (Commit.leavesOutcomeOpen(unusable) || server.rejectCommit(table, commit.requestId())) {
                throw unusable;
            }
            return new Checked(commit, KeyCheck.NOT_NEEDED);
        }
    }

    private Checked bindAny(TableState table, Commit commit, FooterSteps footers) {
        return commit.files().isEmpty()
                ? new Checked(commit, KeyCheck.NOT_NEEDED)
                : during(table, commit).bind(table, commit, footers);
    }

    private Checked bind(TableState table, Commit commit, FooterSteps footers) {
        // The ledger answers for what was committed before, even if the files are gone or fill the heap by now.
        OptionalLong earlier = table.ledger().judge(new Ledger.Claim(commit.requestId(), List.of(), List.of()));
        if (earlier.isPresent()) {
            boolean inDoubt = isFirstWrite(table, earlier.getAsLong()) && DistinctKeys.areInDoubt(table);
            return new Checked(commit, inDoubt ? KeyCheck.SKIPPED : KeyCheck.NOT_NEEDED);
        }
        server.fileRoom().require(commit.files());
        List<String> files = commit.files().stream().map(policy::check).toList();

        if (table.ledger()
                .judge(new Ledger.Claim(commit.requestId(), List.of(), files))
                .isPresent()) {
            return new Checked(commit, KeyCheck.NOT_NEEDED);
        }
        boolean first = Committed.neverWritten(table) && !commit.upsert();
        if (commit.imports() || first) {
            new LoggedFiles(context, policy).requireLive(files);
        }
        if (commit.imports()) {
            new MissingFiles(context, server, table).requireNoneBeside(files);
        }
        InputRules rules =
                commit.imports() ? InputProperties.rulesOf(table) : InputProperties.rulesForParquetOfPrograms(table);
        int parallelism = parallelFooters(context, files.getFirst());
        int threads = footers.read(context, server.board(), table.id(), files, parallelism);
        List<Integer> places = IntStream.range(0, files.size()).boxed().toList();
        AtomicReference<Judged> last = new AtomicReference<>();
        Function<Integer, Found> find = place -> {
            String given = commit.files().get(place);
            String real = files.get(place);
            if (!given.equals(real)) {
                String named = policy.asNamed(given);
                PathLevels.checkKeyed(table.header(), List.of(named));
                return find(table, rules, named, real);
            }
            // Neighbours are mostly alike, and judging each would leave garbage faster than a small server collects it.
            String folder = real.substring(0, real.lastIndexOf('/'));
            FileOutline outline = context.parquet().outlineOf(real);
            if (last.get() instanceof Judged known && known.folder.equals(folder) && known.outline.equals(outline)) {
                return known.found.at(real);
            }
            Found fresh = find(table, rules, real, real);
            last.set(new Judged(folder, outline, fresh));
            return fresh;
        };
        List<Found> found = commit.imports() || first
                ? context.parquet().inspectForBuilds(table.id(), places, files::get, threads, find)
                : context.scheduler().map(places, threads, find);
        TimeUnits times = times(table);
        found.forEach(file -> times.checkAdded(table, file.offer.location(), file.timesOfDay));
        DurationUnits units = unitsOf(table);
        found.forEach(file -> units.add(file.offer.location(), file.units));
        Map<String, String> changes = new TreeMap<>(units.added());
        changes.putAll(PathLevels.checkNew(table, files, commit.imports()));
        List<SharedInspection.Offer> offers = found.stream().map(Found::offer).toList();
        boolean lastRowWins = table.schema().keyed() && !table.schema().ranked();
        KeyCheck unread = first && lastRowWins && commit.parts().isEmpty() ? KeyCheck.SKIPPED : KeyCheck.NOT_NEEDED;
        PathSpellings.check(table, offers);
        List<ParquetSource> sources =
                new SharedInspection(context, server.board(), table.id(), table.schema()).inspect(offers, parallelism);
        if (commit.imports() && !first && !commit.upsert() && lastRowWins) {
            new RandomNames(context, table.schema()).requireNoSharedKey(sources);
        }
        FirstImportKeys keys = new FirstImportKeys(context, table.schema(), sources);
        boolean checked = unread == KeyCheck.SKIPPED && keys.areQuickToCheck();
        Optional<Duplicate> duplicate = checked ? keys.firstDuplicate((_, _) -> false) : Optional.empty();
        // A writer's first commit resolves them, as its later ones will. An import may have the wrong key.
        if (duplicate.isPresent() && commit.imports()) {
            throw duplicate.get().refuse();
        }
        changes.putAll(PathColumns.changes(
                table.header().properties(),
                sources.stream().map(ParquetSource::binding).toList()));
        SnapshotTerms terms = SnapshotTerms.NONE;
        if (!changes.isEmpty()) {
            terms = terms.with(PropertyChanges.of(table.header(), changes));
        }
        return new Checked(
                new Commit(
                        commit.requestId(),
                        commit.parts(),
                        List.of(),
                        commit.upsert() || duplicate.isPresent(),
                        new CatalogFiles(table.id(), sources, null, terms),
                        commit.imports() || duplicate.isPresent()),
                !checked ? unread : duplicate.isEmpty() ? KeyCheck.PASSED : KeyCheck.NOT_NEEDED);
    }

    /**
     * For rows that are uploaded.
     *
     * @param inParts whether their parts name the units, so that their commit can record them
     */
    public void holdToUnits(TableState table, Map<String, String> unitsByField, boolean inParts) {
        // A duration in microseconds may be one that fastparquet has stored as a time of day.
        List<String> timesOfDay = unitsByField.keySet().stream()
                .filter(field ->
                        List.of(TimesOfDay.IN_UPLOAD, TimesOfDay.MICROSECONDS).contains(unitsByField.get(field)))
                .toList();
        times(table).checkAdded(table, "the Parquet file", timesOfDay);
        DurationUnits units = unitsOf(table);
        units.add("the Parquet file", unitsByField);
        if (!inParts) {
            declare(table, units.added());
        }
    }

    private DurationUnits unitsOf(TableState table) {
        return new DurationUnits(table.schema(), table.header().properties(), field -> earlier(table, field));
    }

    /** Earlier releases recorded no unit, but a file shows it if it is still as its writer left it. */
    private Optional<String> earlier(TableState table, String field) {
        Predicate<DataFile> inPlace = file -> file.source().etag() != null && table.retains(file.id());
        // A column that was added later has its values in the newest.
        List<DataFile> newest = table.files()
                .newestFirst()
                .filter(inPlace)
                .limit(FILES_ASKED_FOR_A_UNIT)
                .toList();
        for (DataFile file : Stream.concat(
                        table.files().all().filter(inPlace).limit(FILES_ASKED_FOR_A_UNIT), newest.reversed().stream())
                .distinct()
                .toList()) {
            FileOutline outline;
            try {
                outline = context.parquet().outlineOf(file.source().location());
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                continue;
            }
            if (RowInput.unitsIn(outline).get(field) instanceof String unit) {
                return Optional.of(unit);
            }
        }
        return Optional.empty();
    }

    private String realPath(TableState table, String named) {
        String real = policy.check(named);
        if (real.equals(named)) {
            return real;
        }
        PathLevels.checkKeyed(table.header(), List.of(named));
        return PathValues.of(named).namesAny(table.schema())
                ? find(table, InputRules.NONE, named, real).offer.location()
                : real;
    }

    /** A file is known by its real path, so a value that only a link's path has would be lost. */
    private Found find(TableState table, InputRules rules, String named, String real) {
        Schema schema = table.schema();
        FileOutline file = context.parquet().outlineOf(real);
        Binding binding = PathValues.of(real)
                .bind(schema, file)
                .fittedTo(file, schema.columns(), table.header().level());

        PathValues link = PathValues.of(named);
        Map<Integer, String> meant = link.bind(schema, file).constants();
        for (Column column : schema.columns()) {
            if (link.names(column)
                    && !Objects.equals(
                            meant.get(column.id()), binding.constants().get(column.id()))) {
                throw link.refuse("it leads through a link to a file whose own path does not give the same '"
                        + column.name() + "'. Put the file itself there.");
            }
        }
        try {
            rules.withPathColumns(link.columnsIn(schema)).checkParquet(schema.columns(), file);
        } catch (TidemarkException unclear) {
            throw link.refuse(unclear.getMessage());
        }
        return new Found(
                new SharedInspection.Offer(real, binding),
                RowInput.unitsIn(file, schema.columns()),
                TimesOfDay.unitsIn(file).keySet());
    }

    private TimeUnits times(TableState table) {
        return server.reader(table).timeUnits();
    }

    private void declare(TableState table, Map<String, String> changes) {
        if (!changes.isEmpty()) {
            alter(table, new AlterTable(new TableAltered(null, changes, List.of())));
        }
    }

    /**
     * Each try is bound to an instant with the properties that it was worked out from, so that it cannot undo another commit's
     * addition. A table that is just getting its sequencer refuses the first tries.
     */
    private void alter(TableState table, AlterTable command) {
        long startNanos = context.scheduler().nanoTime();
        TableState seen = table;
        while (true) {
            try {
                server.execute(table, command.asOf(seen::instant));
                return;
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE
                        || context.scheduler().since(startNanos).compareTo(LONGEST_WAIT_FOR_A_SEQUENCER) > 0) {
                    throw e;
                }
                context.scheduler().sleep(PAUSE);
                seen = server.reader(table).source().fresh();
                if (!seen.header().properties().equals(table.header().properties())) {
                    throw e;
                }
            }
        }
    }
}
