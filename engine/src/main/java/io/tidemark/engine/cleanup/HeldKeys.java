package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysRef;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.Upload;
import io.tidemark.timeline.change.KeysMoved;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A file that cannot be read keeps every later commit's keys in the tail. They share their objects with the commits' index
 * entries, so they are copied to objects of their own.
 */
record HeldKeys(Term term) {
    private static final int COMMITS_PER_RECORD = 1000;
    private static final int PARALLEL_COPIES = 4;
    private static final int READ_BYTES = 4 << 20;

    /** Readers load the tail again after a move, so by itself it comes only twice in a period of erasure. */
    void move(Effort effort) {
        TableState state = term.state();
        if (state.tail().log().behind().isEmpty() || (effort != Effort.PURGE && movedLately(state))) {

            return;
        }
        List<Long> held = state
                .tail()
                .between(0, Math.min(state.horizon(), state.tail().log().floor()))
                .stream()
                .filter(commit -> commit.parts().stream()
                        .anyMatch(keys ->
                                keys.slice().location().startsWith(state.paths().uploads())))
                .map(TailCommit::instant)
                .toList();
        for (List<Long> instants : Groups.ofSize(held, COMMITS_PER_RECORD)) {
            // Keys that are lost must not hold up the rest of cleanup.
            term.lifetime().attempt("Moving keys of table " + state.name(), () -> move(instants, effort));
        }
    }

    private boolean movedLately(TableState state) {
        return state.tail().keysMoved() instanceof Stamp last
                && Math.abs(term.scheduler().nowMillis() - last.timeMillis())
                        < state.header().retention().eraseSeconds() * 1000 / 2;
    }

    private void move(List<Long> instants, Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
            List<TailCommit> commits = instants.stream()
                    .map(job.snapshot().tail().commits()::get)
                    .filter(Objects::nonNull)
                    .toList();
            List<TailCommit> moved = term.scheduler()
                    .map(
                            commits,
                            PARALLEL_COPIES,
                            commit -> new TailCommit(
                                    commit.instant(),
                                    commit.parts().stream()
                                            .map(keys -> copy(job, keys))
                                            .toList()));
            job.await(job.record(new KeysMoved(job.pin(), moved)));
        }
    }

    private KeysRef copy(Job job, KeysRef keys) {
        Slice copy = new Slice(
                job.output().names(term.node(), "keys").get(), 0, keys.slice().length());
        Twins.either(() -> copy(keys, keys.slice(), copy), () -> copy(keys, Twins.of(keys.slice()), copy));
        copy(keys, copy, Twins.of(copy));
        return new KeysRef(copy, keys.count());
    }

    /** It is read back, since the original is deleted on the strength of it. */
    private Slice copy(KeysRef keys, Slice from, Slice copy) {
        // Rot must not be copied, while the other copy may be sound.
        Readers.of(term.node()).afresh().keySets().requireSound(new KeysRef(from, keys.count()));
        CRC32C written = new CRC32C();
        try (Upload upload = term.node().store().upload(copy.location())) {
            read(from, bytes -> {
                upload.write(bytes, 0, bytes.length);
                written.update(bytes);
            });
            upload.finish();
        }
        CRC32C stored = new CRC32C();
        read(copy, stored::update);
        if (stored.getValue() != written.getValue()) {
            throw ErrorCode.UNAVAILABLE.error("The store did not keep the keys in " + copy.location());
        }
        return copy;
    }

    private void read(Slice slice, Consumer<byte[]> reader) {
        for (long offset = 0; offset < slice.length(); offset += READ_BYTES) {
            reader.accept(term.node().store().read(slice.slice(offset, Math.min(READ_BYTES, slice.length() - offset))));
        }
    }
}
