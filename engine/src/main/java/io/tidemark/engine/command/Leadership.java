package io.tidemark.engine.command;

import io.tidemark.engine.FileRoom;
import io.tidemark.engine.build.Builds;
import io.tidemark.engine.cleanup.ReadPins;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.follow.WayToSource;
import io.tidemark.engine.index.IndexJobs;
import io.tidemark.engine.index.KeptEntries;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.merge.KeyReservations;
import io.tidemark.engine.merge.MarkerRuns;
import io.tidemark.engine.merge.PeakKeeper;
import io.tidemark.engine.merge.RankHistory;
import io.tidemark.engine.repair.AbsentStores;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.KeptHashes;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.log.Timeline;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Everything that runs on a table's sequencer, and that commands act on. */
public record Leadership(
        Term term,
        WritesInFlight writes,
        ImportPolicy imports,
        KeptHashes hashes,
        KeptEntries entries,
        Builds builds,
        TableJobs jobs,
        ReadPins readPins,
        Follower follower,
        AbsentStores absentStores,
        AlterationGate alterations,
        CommitCopies commitCopies,
        CommitQueue commitQueue,
        RankHistory ranks,
        KeyReservations reservations,
        Supplier<TableReader> reader) {

    public static Leadership begin(
            Term term,
            NewDeletes newDeletes,
            Timeline timeline,
            WritesInFlight writes,
            ImportPolicy imports,
            KeptHashes hashes,
            KeptEntries entries,
            FileRoom room,
            BooleanSupplier hasName,
            WayToSource.OtherServers others,
            Supplier<TableReader> reader) {
        IndexJobs indexes = new IndexJobs(term, entries);
        Builds builds = new Builds(term);
        ReadPins readPins = new ReadPins(term);
        TableJobs jobs = new TableJobs(term, timeline, indexes, builds, newDeletes, readPins);
        Follower follower = new Follower(term, room, hasName, others);
        // First, since no job may meet a file that the source has expired before the follower can explain that.
        follower.start();
        builds.start();
        indexes.start();
        jobs.start();
        new MarkerRuns(term).start();
        RankHistory ranks = new RankHistory(term);
        new PeakKeeper(term, ranks).start();
        AbsentStores absentStores = new AbsentStores(term, follower::retake);
        absentStores.start();
        readPins.start();

        return new Leadership(
                term,
                writes,
                imports,
                hashes,
                entries,
                builds,
                jobs,
                readPins,
                follower,
                absentStores,
                new AlterationGate(term),
                new CommitCopies(term.state().leader().epoch()),
                new CommitQueue(term),
                ranks,
                new KeyReservations(term.scheduler()),
                reader);
    }

    /** The hashes of a part's keys, from memory if it was loaded lately. */
    public long[] hashesOf(KeysRef keys) {
        return keys.count() == 0
                ? new long[0]
                : hashes.hashesOf(keys)
                        .orElseGet(() -> Readers.of(term.node()).keySets().hashes(keys));
    }
}
