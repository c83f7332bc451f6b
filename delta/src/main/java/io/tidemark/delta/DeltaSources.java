package io.tidemark.delta;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Adds Delta tables to the sources that a node can follow. They need no catalog, only an allowed place. */
public final class DeltaSources implements Sources {
    private final Sources catalogs;
    private final ObjectStore ownStore;
    private final ImportPolicy policy;
    private final Scheduler scheduler;
    private final ReadCache ownCache;
    private final Map<String, DeltaLog> logs = new ConcurrentHashMap<>();

    public DeltaSources(
            Sources catalogs, ObjectStore store, ImportPolicy policy, Scheduler scheduler, ReadCache cache) {
        this.catalogs = catalogs;
        this.ownStore = store;
        this.policy = policy;
        this.scheduler = scheduler;
        this.ownCache = cache;
    }

    @Override
    public SourceHead look(SourceName name) {
        if (!name.delta()) {
            return catalogs.look(name);
        }
        String place = Locations.asFolder(policy.check(name.table()));
        try {
            return logs.computeIfAbsent(
                            place, _ -> new DeltaLog(new TableFolder(place, policy, ownStore, scheduler, ownCache)))
                    .look();
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                logs.remove(place);
            }
            throw e;
        }
    }

    @Override
    public String mark(SourceName name) {
        return name.delta() ? look(name).mark() : catalogs.mark(name);
    }

    @Override
    public Optional<String> versionWith(SourceName name, String mark) {
        return catalogs.versionWith(name, mark);
    }

    @Override
    public void recall(SourceName name, String mark, String version) {
        catalogs.recall(name, mark, version);
    }

    @Override
    public boolean needsWholeLoad(SourceName name) {
        return !name.delta() && catalogs.needsWholeLoad(name);
    }

    @Override
    public SourceReader reader(String layout, ObjectStore store, Scheduler threads, ReadCache cache) {
        if (!DeltaLayout.isOne(layout)) {
            return catalogs.reader(layout, store, threads, cache);
        }
        DeltaLayout parsed = DeltaLayout.parse(layout);
        return new DeltaReader(new TableFolder(parsed.place(), policy, store, threads, cache), parsed);
    }

    @Override
    public Optional<OverwriteWatch> watch(SourceName name) {
        return name.delta() ? Optional.empty() : catalogs.watch(name);
    }

    /** The size and the CRC-32C of a version's commit file, which tell it from that version of a copy. */
    public static String fingerprintOf(SourceSnapshot version) {
        Commit.Mark mark = Commit.Mark.parse(version.listing());
        return mark.size() + ":" + mark.checksum();
    }

    @Override
    public boolean mayHaveMisread(TableState table) {
        return table.following() instanceof Following following
                && following.source().delta()
                && following.position() instanceof SourceSnapshot position
                && (DeltaHead.isOfAnEarlierRelease(position)
                        || new PartitionTimes(table.schema(), null, table).mayHaveBeenGuessed(position));
    }

    @Override
    public boolean hasTimeWithNoZone(TableState table, DataFile file) {
        return table.provenanceOf(file.id()) instanceof Provenance provenance
                && new PartitionTimes(table.schema(), null, table)
                        .lackAZone(file.source().binding(), provenance);
    }

    @Override
    public Sources catalogs() {
        return catalogs;
    }

    @Override
    public List<String> namingOtherFiles(List<ObjectInfo> metadata, TableState state, ParquetFiles parquet) {
        return catalogs.namingOtherFiles(metadata, state, parquet);
    }
}
