package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysAlone;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the lost key set of a commit's rows again from their data file. It gets its old place and its old bytes, since
 * every server's tail refers to them.
 */
public record LostKeys(Term term) implements UnreadableFiles.KeyRemaker {
    private static final Logger LOG = LoggerFactory.getLogger(LostKeys.class);
    private static final long BYTES_PER_KEY = 48;
    private static final int PARALLEL_KEY_SETS = 8;

    /** A store that has lost one may have lost thousands. */
    @Override
    public void remakeMissing() {
        List<String> locations = new LivenessObjects(term.state())
                .parts().stream().map(part -> part.keys().slice().location()).toList();
        term.scheduler()
                .map(
                        locations,
                        PARALLEL_KEY_SETS,
                        location -> term.node().store().stat(location).isEmpty() && remake(location));
    }

    /** Returns false if the object holds no key set that is lost and can be made again. */
    @Override
    public boolean remake(String location) {
        TableState state = term.confirmedState();
        List<PartKeys> parts = new LivenessObjects(state)
                .parts().stream()
                        .filter(part -> part.keys().slice().location().equals(location))
                        .toList();
        if (parts.size() != 1) {
            return false;
        }
        KeysRef keys = parts.getFirst().keys();
        DataFile file = filesOf(state, location)
                .filter(added -> added.rows() == keys.count())
                .findFirst()
                .orElse(null);
        Readers readers = Readers.of(term.node()).afresh();
        if (file == null
                || damageOf(state, location, () -> LivenessObjects.read(readers, keys))
                        .isEmpty()) {
            return false;
        }
        AtomicReference<Optional<byte[]>> remade = new AtomicReference<>(Optional.empty());
        damageOf(state, file.source().location(), () -> remade.set(encode(readers, state, file, keys)));
        Objects.requireNonNull(remade.get()).ifPresent(bytes -> {
            term.node().store().put(location, bytes);
            LivenessObjects.read(Readers.of(term.node()).afresh(), keys);
            LOG.warn(
                    "Cannot read {}, so its keys have been read again from {}",
                    location,
                    file.source().location());
            state.indexes().keySet().forEach(index -> IndexTasks.reportDamage(term, index, location));
        });
        return Objects.requireNonNull(remade.get()).isPresent();
    }

    /** As {@link #remake}, but also true if upkeep or another repair has just made the key set again. */
    boolean mend(String location) {
        if (remake(location)) {
            return true;
        }
        TableState state = term.state();
        ReadLiveness read = new LivenessObjects(state).reads().get(location);
        return read != null
                && filesOf(state, location).findAny().isPresent()
                && damageOf(state, location, () -> read.run(term.node())).isEmpty();
    }

    /** The files whose rows have their keys in this object. */
    Stream<DataFile> filesOf(TableState state, String location) {
        return new LivenessObjects(state)
                .parts().stream()
                        // A source's deletes are no file's keys.
                        .filter(part -> state.following() == null
                                && part.keys().slice().location().equals(location))
                        .flatMap(part -> Stream.ofNullable(state.files().addedBy(part)));
    }

    private Optional<DamagedObjectException> damageOf(TableState state, String location, Runnable read) {
        return term.readFaults().damageIn(state, location, Set.of(location), ReadFaults.Patience.OF_UPKEEP, read);
    }

    private Optional<byte[]> encode(Readers readers, TableState state, DataFile file, KeysRef place) {
        String user = "the record keys of " + file.source().location();
        return HeapGate.during(term.scheduler(), BYTES_PER_KEY * file.rows(), user, () -> {
            KeySetBuilder keys = new KeySetBuilder(place.digested());
            readers.parquet().open(file.source()).readKeys(state.schema().keyColumns(), keys::add);
            return KeysAlone.encode(place, keys.finish(), file.source());
        });
    }
}
