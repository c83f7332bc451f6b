package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides that objects are lost for good. That takes this server's word and the workers'.
 *
 * @param vouched the owner knows that a denial of a whole store is for good
 */
record LossInquiry(Term term, boolean vouched) {
    private static final int PARALLEL_FILES = 4;
    private static final String ONLY_THE_SERVER_FAILS =
            "a worker can read it, though the server cannot. Check the server's permissions and mounts.";

    /** What each step that gives up rows, deletes, receipts or instants takes, in place of the objects' names. */
    static final class Proof {
        private final Set<String> lost;

        private Proof(Set<String> lost) {
            this.lost = Set.copyOf(lost);
        }

        boolean covers(String location) {
            return lost.contains(location);
        }

        Proof among(Set<String> locations) {
            return new Proof(locations.stream().filter(this::covers).collect(Collectors.toSet()));
        }
    }

    /** Only if the store has answered for each copy of each object. One that it merely fails to give may come back. */
    static Optional<Proof> proofIn(List<DamagedObjectException> damaged, List<DamagedObjectException> otherCopies) {
        return Stream.concat(damaged.stream(), otherCopies.stream()).anyMatch(ReadFaults::mayComeBack)
                ? Optional.empty()
                : Optional.of(new Proof(
                        damaged.stream().map(DamagedObjectException::location).collect(Collectors.toSet())));
    }

    /**
     * Throws {@code refused} if one of them can be read, or may be again soon.
     *
     * @param others by location, a read of each object that is no data file
     */
    Proof prove(TableState state, List<DataFile> files, Map<String, Task<?>> others) {
        Set<String> locations = new HashSet<>(others.keySet());
        files.forEach(file -> locations.add(file.source().location()));
        requireUnreadable(state, files, locations);
        term.scheduler()
                .map(
                        List.copyOf(others.entrySet()),
                        PARALLEL_FILES,
                        read -> lastingDamage(
                                state,
                                read.getKey(),
                                locations,
                                () -> read.getValue().run(term.node())));
        others.forEach((location, read) -> {
            if (new Examiner(term).onAWorker(read).isPresent()) {
                throw refusal(location, ONLY_THE_SERVER_FAILS);
            }
        });
        return new Proof(locations);
    }

    /** Writes those of some lost records of deletes again that have a sound copy, and returns them. It refuses as {@link #prove} does. */
    List<String> restore(TableState state, Map<String, ReadLiveness> lost, Set<String> suspects) {
        NewDeletes deletes = new NewDeletes(term.node());
        NewDeletes.Judge judge = (copy, read) -> damageIn(state, copy, suspects, read);
        return term
                .scheduler()
                .map(
                        List.copyOf(lost.entrySet()),
                        PARALLEL_FILES,
                        one -> Optional.of(one.getKey())
                                .filter(location -> deletes.restore(location, one.getValue(), judge)
                                        .isEmpty()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private void requireUnreadable(TableState state, List<DataFile> files, Set<String> suspects) {
        List<DataFile> forWorkers = term
                .scheduler()
                .map(files, PARALLEL_FILES, file -> Optional.of(file).filter(_ -> !isDenied(state, file, suspects)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        Examiner examiner = new Examiner(term);
        List<Examiner.Finding> findings =
                examiner.accept(forWorkers, state.schema().columns(), false, Effort.REQUESTED);
        Set<Long> unsound =
                findings.stream().map(finding -> finding.file().id()).collect(Collectors.toSet());
        for (DataFile file : forWorkers) {
            if (!unsound.contains(file.id())) {
                throw refusal(file.source().location(), "it can be read");
            }
        }
        // This server may be alone in lacking a permission or a mount.
        Stream<DataFile> denied = files.stream().filter(file -> !unsound.contains(file.id()));
        Stream<DataFile> unmounted =
                findings.stream().filter(Examiner.Finding::missingFromAFolder).map(Examiner.Finding::file);
        List<DataFile> unseen = Stream.concat(denied, unmounted).toList();
        List<Boolean> readable = term.scheduler().map(unseen, PARALLEL_FILES, examiner::workersRead);
        if (readable.contains(true)) {
            throw refusal(unseen.get(readable.indexOf(true)).source().location(), ONLY_THE_SERVER_FAILS);
        }
    }

    /** Throws unless this server cannot read the file. */
    private boolean isDenied(TableState state, DataFile file, Set<String> suspects) {
        String location = file.source().location();
        DamagedObjectException damage;
        try {
            damage = lastingDamage(state, location, suspects, () -> examine(state, file));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.TOO_LARGE) {
                return false;
            }
            throw e;
        }
        if (!damage.location().equals(location)) {
            throw refusal(location, "its bytes are sound. " + damage.getMessage());
        }
        return StoreFault.is(StoreFault.Kind.DENIED, damage);
    }

    private DamagedObjectException lastingDamage(
            TableState state, String location, Set<String> suspects, Runnable read) {
        return damageIn(state, location, suspects, read).orElseThrow(() -> refusal(location, "it can be read"));
    }

    private Optional<DamagedObjectException> damageIn(
            TableState state, String location, Set<String> suspects, Runnable read) {
        try {
            return term.readFaults()
                    .damageIn(
                            state,
                            location,
                            suspects,
                            vouched ? ReadFaults.Patience.OF_A_VOUCHED_LOSS : ReadFaults.Patience.OF_A_LOSS,
                            read);
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.UNAVAILABLE ? refusal(location, "its trouble may pass. " + e.getMessage()) : e;
        }
    }

    private void examine(TableState state, DataFile file) {
        Examination examined = new ExamineFiles(List.of(file), state.schema().columns())
                .run(takingNoDenialForDamage())
                .byFile()
                .getFirst();
        if (examined.likeness() != Examination.Likeness.SAME) {
            throw new DamagedObjectException(file.source().location(), examined.problem());
        }
    }

    private NodeContext takingNoDenialForDamage() {
        return term.node()
                .with(term.scheduler(), new ForwardingStore(term.node().store()) {
                    @Override
                    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                        return unlessDenied(request);
                    }
                });
    }

    private static <T> T unlessDenied(Supplier<T> request) {
        try {
            return request.get();
        } catch (DamagedObjectException damage) {
            throw damage.getCause() instanceof StoreFault denial ? denial : damage;
        }
    }

    static TidemarkException refusal(String location, String reason) {
        return ErrorCode.REFUSED.error("Cannot give up " + location + ": " + reason);
    }
}
