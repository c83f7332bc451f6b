package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The next state, while one change is being applied. */
public final class Draft {
    private static final int MARKS_PER_REQUEST_WINDOW = 100;

    final TableState before;
    long instant;
    final long timeMillis;
    final @Nullable String caller;
    TableHeader header;
    long horizon;
    Leader leader;
    FileSet files;
    Tail tail;
    TreePMap<Long, Index> indexes;
    TreePMap<Long, Pin> pins;
    Ledger ledger;
    TreePMap<Long, Event> history;
    TreePMap<Long, Snapshot> snapshots;

    @Nullable
    Following following;

    Draft(TableState before, long timeMillis, @Nullable String caller) {
        this.before = before;
        this.instant = SnapshotInstants.firstFree(before.snapshots(), before.instant() + 1);
        this.timeMillis = timeMillis;
        this.caller = caller;
        header = before.header();
        horizon = before.horizon();
        leader = before.leader();
        files = before.files();
        tail = before.tail();
        indexes = before.indexes();
        pins = before.pins();
        ledger = before.ledger();
        history = before.history();
        snapshots = before.snapshots();
        following = before.following();
    }

    /** For a record that takes several instants, or later ones. Those passed over show the table as it was before. */
    void skipTo(long later) {
        instant = SnapshotInstants.firstFree(snapshots, later);
    }

    void note(Event.Kind kind, String detail) {
        note(kind, detail, 0, 0);
    }

    void note(Event.Kind kind, String detail, int fileCount, long rows) {
        note(kind, detail, fileCount, rows, 0);
    }

    void noteAlteration(String detail) {
        if (header.level() >= Event.ALTER_LEVEL) {
            note(Event.Kind.ALTER, detail);
        }
    }

    void noteRestore(String url, long backupInstant) {
        history = history.headMap(backupInstant, true);
        note(Event.Kind.RESTORE, url, 0, 0, backupInstant);
    }

    private void note(Event.Kind kind, String detail, int fileCount, long rows, long backupInstant) {
        long time = history.isEmpty()
                ? timeMillis
                : Math.max(timeMillis, history.lastEntry().getValue().timeMillis());
        history = history.plus(
                instant,
                new Event(instant, time, kind, detail, fileCount, rows, time - timeMillis, caller, backupInstant, 0));
    }

    /** Adds to the event that it has just noted. */
    void noteIgnored(long writes) {
        history = history.plus(
                instant, Objects.requireNonNull(history.get(instant)).ignoring(writes));
    }

    void noteWrite(SnapshotTerms terms) {
        addSnapshot(terms.id() == 0 ? instant : terms.id(), instant, terms.summary());
    }

    void noteCompaction() {
        addSnapshot(instant, snapshots.lastEntry().getValue().lastWrite(), Map.of());
    }

    private void addSnapshot(long id, long lastWrite, Map<String, String> summary) {
        Snapshot parent = snapshots.isEmpty() ? null : snapshots.lastEntry().getValue();
        long parentId = parent == null ? 0 : parent.id();
        long time = parent == null ? timeMillis : Math.max(timeMillis, parent.timeMillis());
        snapshots = snapshots.plus(instant, new Snapshot(instant, id, parentId, time, lastWrite, summary));
    }

    void updateIndex(long id, UnaryOperator<Index> update) {
        indexes = indexes.plus(id, update.apply(Objects.requireNonNull(indexes.get(id))));
    }

    void updateCoverage(long indexId, UnaryOperator<Coverage> update) {
        updateIndex(indexId, index -> index.with(update.apply(index.coverage())));
    }

    /** Staged files bring no entries, so they are every index's debt. */
    void adoptFiles(long owner, int pages, long foldedThrough) {
        long firstId = files.nextId();
        files = files.adopting(owner, pages, instant, foldedThrough);
        for (Index index : indexes.values()) {
            if (index.maintained() && firstId < files.nextId()) {
                updateCoverage(index.id(), coverage -> coverage.plusDebt(firstId, files.nextId()));
            }
        }
    }

    /** For each index a new file is covered by the entries that it brings, or else it is debt. */
    void addFile(DataFile file, Map<Long, List<Shard>> entries) {
        files = files.add(file);
        for (Index index : indexes.values()) {
            if (index.maintained()) {
                List<Shard> shards = entries.get(index.id());
                updateCoverage(
                        index.id(),
                        coverage -> shards == null
                                ? coverage.plusDebt(List.of(file.id()))
                                : coverage.plus(
                                        new Run(new long[] {file.id()}, new int[] {file.rows()}, shards), timeMillis));
            }
        }
    }

    TableState finish() {
        long spacingMillis = header.retention().requestSeconds() * 1000 / MARKS_PER_REQUEST_WINDOW;
        return new TableState(
                header,
                instant,
                horizon,
                leader,
                files.keepingIntakes(owner -> owner == Intake.FOLLOWER || pins.containsKey(owner)),
                tail,
                indexes,
                pins,
                ledger.marked(instant, timeMillis, spacingMillis),
                history,
                snapshots,
                following);
    }
}
