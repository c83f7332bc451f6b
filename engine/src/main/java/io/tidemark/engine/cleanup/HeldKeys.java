package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.KeysMoved;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A file that cannot be read keeps every later commit's keys in the tail. They share their objects with the commits' index
 * entries, and a key may itself be personal. So their digests are put into objects of their own.
 */
record HeldKeys(Term term) {
    private static final int COMMITS_PER_RECORD = 1000;
    private static final int PARALLEL_COPIES = 4;
    /** A hash and a digest, each held twice while the key set is sealed, and then read back. */
    private static final long BYTES_PER_KEY = 72;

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
                .filter(commit -> commit.parts().stream().anyMatch(keys -> mustMove(keys, state)))
                .map(TailCommit::instant)
                .toList();
        for (List<Long> instants : Groups.ofSize(held, COMMITS_PER_RECORD)) {
            // Keys that are lost must not hold up the rest of cleanup.
            term.lifetime().attempt("Moving keys of table " + state.name(), () -> move(instants, effort));
        }
    }

    private static boolean mustMove(KeysRef keys, TableState state) {
        return keys.slice().location().startsWith(state.paths().uploads()) || !keys.digested();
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
                            commit -> commit.withEach(keys -> mustMove(keys, job.snapshot()) ? copy(job, keys) : keys));
            job.await(job.record(new KeysMoved(job.pin(), moved)));
        }
    }

    private KeysRef copy(Job job, KeysRef keys) {
        long memory = BYTES_PER_KEY * keys.count() + 2 * keys.slice().length();
        return HeapGate.during(
                term.scheduler(), memory, "the keys in " + keys.slice().location(), () -> {
                    KeySetBuilder builder = new KeySetBuilder(true);
                    Readers.of(term.node())
                            .keySets()
                            .forEachDigest(keys, 0, keys.count(), (_, hash, digest) -> builder.addDigest(hash, digest));
                    byte[] bytes = builder.finish();
                    String location = job.output().names(term.node(), "keys").get();
                    Twins.put(term.node().store(), location, bytes);
                    // The original is deleted on the strength of this.
                    if (!Arrays.equals(term.node().store().get(location), bytes)) {
                        throw ErrorCode.UNAVAILABLE.error("The store did not keep the keys in " + location);
                    }
                    return new KeysRef(new Slice(location, 0, bytes.length), keys.count(), true);
                });
    }
}
