package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.DeniedException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.LostReceipts;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes objects that cannot be read out of a table. That is final, so it takes this server's word and the workers'.
 *
 * @param vouched the owner knows that a denial of a whole store is for good
 */
public record GiveUp(Term term, boolean vouched) {
    private static final int PARALLEL_FILES = 4;

    private static final String ONLY_THE_SERVER_FAILS =
            "a worker can read it, though the server cannot. Check the server's permissions and mounts.";

    /** It refuses all if one of them can be read, or may be again soon. */
    public void of(List<String> names) {
        TableState state = term.confirmedState();
        Map<String, ReadLiveness> ofDeletes = new LivenessObjects(state).reads();
        List<ReceiptRun> archive = state.ledger().runs();
        Set<String> locations = new FileNames(term.node().store())
                .locationsOf(
                        names,
                        state,
                        Stream.concat(
                                ofDeletes.keySet().stream(), archive.stream().map(ReceiptRun::location)));
        ofDeletes.keySet().retainAll(locations);

        List<DataFile> files = state.retainedFiles()
                .filter(file -> locations.contains(file.source().location()))
                .toList();
        requireUnreadable(state, files, locations);
        term.scheduler()
                .map(
                        List.copyOf(ofDeletes.entrySet()),
                        PARALLEL_FILES,
                        read -> lastingDamage(
                                state,
                                read.getKey(),
                                locations,
                                () -> read.getValue().run(term.node())));
        ofDeletes.forEach((location, read) -> {
            if (new Examiner(term).onAWorker(read).isPresent()) {
                throw refusal(location, ONLY_THE_SERVER_FAILS);
            }
        });
        LostReceipts receipts = new LostReceipts(term);
        List<ReceiptRun> lostRuns = archive.stream()
                .filter(run -> locations.contains(run.location()))
                .toList();
        for (ReceiptRun run : lostRuns) {
            lastingDamage(state, run.location(), locations, () -> receipts.read(run));
            if (new Examiner(term).onAWorker(new ReadReceipts(run)).isPresent()) {
                throw refusal(run.location(), ONLY_THE_SERVER_FAILS);
            }
        }
        ofDeletes.keySet().removeIf(location -> remakeKeysOfKeptRows(state, location, locations));
        lostRuns.forEach(run -> receipts.giveUp(run, now -> new ReleasedFiles(term.node(), now.paths()).locations()));
        new EarlyExpiry(term).withdraw(files, Map.of());
        if (!ofDeletes.isEmpty()) {
            new LivenessRepair(term).giveUp(ofDeletes.keySet());
        }
    }

    /** Later deletes find a new file's rows by its key set alone, so the file cannot stay without one. */
    private boolean remakeKeysOfKeptRows(TableState state, String location, Set<String> givenUp) {
        LostKeys keys = new LostKeys(term);
        Optional<String> kept = keys.filesOf(state, location)
                .filter(file -> state.retains(file.id()))
                .map(file -> file.source().location())
                .filter(file -> !givenUp.contains(file))
                .findFirst();
        if (kept.isPresent() && !keys.remake(location)) {
            throw refusal(
                    location,
                    "it holds the keys of " + new FileNames(term.node().store()).uriOf(kept.get())
                            + ", and they cannot be read again from there. Restore either, or give up both together.");
        }
        return kept.isPresent();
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
        return damage.getCause() instanceof TidemarkException fault && ReadFaults.isDenial(fault);
    }

    private DamagedObjectException lastingDamage(
            TableState state, String location, Set<String> suspects, Runnable read) {
        try {
            return term.readFaults()
                    .damageIn(
                            state,
                            location,
                            suspects,
                            vouched ? ReadFaults.Patience.OF_A_VOUCHED_LOSS : ReadFaults.Patience.OF_A_LOSS,
                            read)
                    .orElseThrow(() -> refusal(location, "it can be read"));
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
            throw damage.getCause() instanceof DeniedException denial ? denial : damage;
        }
    }

    private static TidemarkException refusal(String location, String reason) {
        return ErrorCode.REFUSED.error("Cannot give up " + location + ": " + reason);
    }
}
