package io.tidemark.delta;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FieldNames;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.Locations;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's latest version in the engine's terms. A snapshot's id is its version. */
final class DeltaHead implements SourceHead {

    /** A note in a version's listing, which is recorded with its files. */
    private static final String EXACT_PATHS = "exact";

    /** Delta's writers give a field this name in a file only if that is its physical one. */
    private static final Pattern OWN_NAME = Pattern.compile("col-[0-9a-f-]{36}|element|item|key|value");

    private final DeltaLog log;
    private final DeltaLog.Latest latest;
    private final List<Commit> commits;
    private final NameHistory names;
    private final PartitionTimes times;

    /** By the version that brought each, of those after the last one followed. */
    private final NavigableMap<Long, Schema> schemas = new TreeMap<>();

    private final Set<Integer> displacedIds = new HashSet<>();
    private final Set<String> unreadableLately = new HashSet<>();
    private volatile @Nullable Long oldestVersion;

    /** @param commits those that a follower may take one by one, up to the latest */
    DeltaHead(DeltaLog log, DeltaLog.Latest latest, List<Commit> commits, NameHistory names) {
        this(log, latest, commits, names, new PartitionTimes(latest, null));
    }

    private DeltaHead(
            DeltaLog log, DeltaLog.Latest latest, List<Commit> commits, NameHistory names, PartitionTimes times) {
        this.times = times;
        this.log = log;
        this.latest = latest;
        this.commits = commits;
        this.names = names;
    }

    private DeltaHead(DeltaHead look, List<Commit> commits, NameHistory before, TableState state, long followed) {
        this.log = look.log;
        this.latest = look.latest;
        this.times = new PartitionTimes(latest, state);
        this.commits = commits;
        Schema previous = state.schema();
        for (Commit commit : commits) {
            if (commit.version() > followed && commit.metadata() instanceof Commit.Metadata metadata) {
                DeltaSchema columns = log.table()
                        .reading(metadata::columns)
                        .atLevel(state.header().level());
                Schema schema = columns.schema();
                unreadableLately.addAll(columns.unreadable().keySet());
                if (metadata.mapping().equals("none")) {
                    NameHistory.displaced(previous.columns(), schema.columns()).forEach(displacedIds::add);
                }
                schemas.put(commit.version(), schema);
                previous = schema;
            }
        }
        SortedMap<Long, Schema> changes = new TreeMap<>(schemas);
        changes.put(commits.getLast().version(), look.schema());
        long oldest = state.snapshots().firstEntry().getValue().id();
        this.names = before.through(look, oldest, followed, state.schema(), changes);
    }

    /**
     * REPLACE and RESTORE change a table's id, and a log that is put back to a backup keeps it. So the followed commit shows that
     * this is the same table, and the id only once that has been cleaned away.
     */
    @Override
    public SourceHead seenBy(TableState state) {
        return atLevel(state.header().level()).seenAtItsLevelBy(state);
    }

    @Override
    public DeltaHead atLevel(int level) {
        DeltaSchema columns = latest.columns().atLevel(level);
        return new DeltaHead(
                log,
                new DeltaLog.Latest(latest.commits(), latest.protocol(), latest.metadata(), columns),
                commits,
                names,
                times);
    }

    private SourceHead seenAtItsLevelBy(TableState state) {
        Following following = Objects.requireNonNull(state.following());
        if (!(following.position() instanceof SourceSnapshot position)) {
            SortedMap<Long, Schema> first = new TreeMap<>(Map.of(current().id(), schema()));
            NameHistory none = NameHistory.ofNewTable(state.header().level());
            return new DeltaHead(
                    log, latest, commits, none.through(this, 0, 0, schema(), first), new PartitionTimes(latest, state));
        }
        NameHistory before = DeltaJson.read(following.noted().memory(), NameHistory.class);
        List<Commit> since = log.since(position.id(), latest);
        if (since.getFirst().version() > position.id()
                ? !before.tableId().equals(uuid()) && since.stream().noneMatch(Commit::replacesTheTable)
                : !since.getFirst().mark().equals(Commit.Mark.parse(position.listing()))) {
            throw following.replaced();
        }
        boolean hole = since.getFirst().version() > position.id() + 1;
        return new DeltaHead(this, honoured(hole ? log.readable(since, latest) : since), before, state, position.id());
    }

    @Override
    public Optional<Schema> schemaOf(SourceSnapshot snapshot) {
        return Optional.ofNullable(schemas.floorEntry(snapshot.id())).map(Map.Entry::getValue);
    }

    @Override
    public Optional<List<Schema>> schemasSince(SourceSnapshot followed) {
        return Optional.of(List.copyOf(schemas.values())).filter(_ -> continues(followed));
    }

    private boolean continues(SourceSnapshot followed) {
        return commits.getFirst().version() <= followed.id() + 1;
    }

    @Override
    public boolean retypesADroppedField() {
        return names.retypesADroppedField(this);
    }

    @Override
    public Set<Integer> displacedIds() {
        return displacedIds;
    }

    @Override
    public long sequenceOf(SourceSnapshot snapshot) {
        return snapshot.id() + 1;
    }

    @Override
    public boolean tiesVectorsToEntries() {
        return true;
    }

    /** Less the versions that had a feature which we cannot honour. */
    private static List<Commit> honoured(List<Commit> commits) {
        List<Commit> kept = new ArrayList<>();
        Protocol protocol = null;
        Commit.Metadata unreported = null;
        for (Commit commit : commits) {
            protocol = commit.protocol() == null ? protocol : commit.protocol();
            unreported = commit.metadata() == null ? unreported : commit.metadata();
            if (protocol == null || protocol.objection().isEmpty()) {
                kept.add(commit.defining(protocol, unreported));
                unreported = null;
            }
        }
        return kept;
    }

    @Override
    public Optional<List<SourceSnapshot>> after(SourceSnapshot followed) {
        return Optional.of(commits.stream()
                .filter(commit -> commit.version() > followed.id())
                .map(this::describe)
                .toList());
    }

    @Override
    public String memory() {
        return DeltaJson.text(names);
    }

    @Override
    public String uuid() {
        return String.valueOf(latest.metadata().id());
    }

    @Override
    public Schema schema() {
        return latest.columns().schema();
    }

    @Override
    public Map<String, String> unreadable() {
        return latest.columns().unreadable();
    }

    @Override
    public Set<String> unreadableLately() {
        return Stream.concat(unreadableLately.stream(), unreadable().keySet().stream())
                .collect(Collectors.toSet());
    }

    @Override
    public boolean widens(Type from, Type to) {
        return switch (to) {
            case Type.Primitive.DOUBLE -> from == Type.Primitive.INT;
            case Type.Primitive.TIMESTAMP -> from == Type.Primitive.DATE;
            case Type.Decimal(int precision, int scale) ->
                switch (from) {
                    case Type.Primitive.INT -> widens(new Type.Decimal(10, 0), to);
                    case Type.Primitive.LONG -> widens(new Type.Decimal(19, 0), to);
                    case Type.Decimal narrow ->
                        scale >= narrow.scale() && precision - scale >= narrow.precision() - narrow.scale();
                    default -> false;
                };
            default -> false;
        };
    }

    @Override
    public String layout(boolean spelled) {
        return layoutWith(names.exactPaths(), times.zone());
    }

    private String layoutWith(boolean exactPaths, @Nullable String zone) {
        return new DeltaLayout(
                        log.table().place(),
                        latest.metadata().mapping().equals("id")
                                ? latest.columns().storedNames()
                                : null,
                        exactPaths,
                        zone)
                .text();
    }

    @Override
    public SourceSnapshot current() {
        return describe(commits.getLast());
    }

    private SourceSnapshot describe(Commit commit) {
        Map<String, Integer> notes = new TreeMap<>(times.notes());
        notes.put(EXACT_PATHS, 1);
        return commit.snapshot(notes);
    }

    /** Below level 5, the removal of a path dropped the file of another spelling. No table shows whether it has been at such a level. */
    static boolean isOfAnEarlierRelease(SourceSnapshot followed) {
        return !DeltaJson.read(followed.listing(), JsonNode.class).has(EXACT_PATHS);
    }

    @Override
    public boolean mayHaveDroppedFiles(SourceSnapshot followed) {
        return isOfAnEarlierRelease(followed);
    }

    @Override
    public Optional<SourceSnapshot> find(long version) {
        if (!has(version)) {
            return Optional.empty();
        }
        return commits.reversed().stream()
                .filter(commit -> commit.version() == version)
                .findFirst()
                .or(() -> log.find(version))
                .map(this::describe);
    }

    @Override
    public String planCensus(SourceSnapshot snapshot) {
        TableFolder table = log.table();
        return log.besideCleanup(() -> DeltaJson.text(CensusPlan.of(table, Commit.Mark.parse(snapshot.listing()))));
    }

    /** Without the commit's time, which differs between servers if its writer gave none. */
    @Override
    public String mark() {
        return SourceHead.digest(List.of(uuid(), current().listing(), schema(), unreadable(), layoutWith(false, null)));
    }

    @Override
    public boolean has(long version) {
        if (version >= commits.getFirst().version()) {
            return version <= commits.getLast().version();
        }
        long oldest = Objects.requireNonNullElseGet(oldestVersion, log::oldestVersion);
        oldestVersion = oldest;
        return version >= oldest;
    }

    /** Once that commit is gone, nothing shows that the next one continues it, and not one of a log that was put back. */
    @Override
    public boolean stillHas(SourceSnapshot followed) {
        return commits.getFirst().version() <= followed.id();
    }

    /** A restore can bring back a field's id, which alone finds it in a file that was converted from Iceberg. */
    @Override
    public boolean bindsAsAt(SourceSnapshot followed) {
        return !mayHaveMisread(followed)
                && (!latest.metadata().mapping().equals("id")
                        || (continues(followed)
                                && commits.stream()
                                        .noneMatch(commit ->
                                                commit.version() > followed.id() && commit.replacesTheTable())));
    }

    @Override
    public boolean mayHaveMisread(SourceSnapshot followed) {
        return times.mayHaveBeenGuessed(followed);
    }

    @Override
    public boolean mayBindOtherwise(Binding binding, Provenance provenance) {
        return times.lackAZone(binding, provenance)
                || (latest.metadata().mapping().equals("id")
                        && binding.names() instanceof FieldNames bound
                        && !bound.byColumnId().values().stream().allMatch(OWN_NAME.asMatchPredicate()));
    }

    @Override
    public Optional<SourceHead> withExactPaths(int level) {
        return names.withExactPaths(level).map(exact -> new DeltaHead(log, latest, commits, exact, times));
    }

    @Override
    public long inexactSpellingOf(SourceFile entry) {
        return FileAction.withoutEscapes(entry.provenance().spelling());
    }

    /** A folder outside the table's may be another mount. */
    @Override
    public Optional<String> witnessFor(String location) {
        return Optional.of(log.table().commit(current().id()))
                .filter(_ -> location.startsWith(log.table().place()) || Locations.isS3Uri(location));
    }

    @Override
    public List<Logged> log() {
        return commits.stream()
                .map(commit -> new Logged(commit.version(), commit.timeMillis()))
                .toList();
    }

    @Override
    public Optional<Set<String>> namesReusedSince(long version) {
        return names.reusedSince(version, schema());
    }

    @Override
    public Set<String> namesEverReused() {
        return names.everReused(schema());
    }
}
