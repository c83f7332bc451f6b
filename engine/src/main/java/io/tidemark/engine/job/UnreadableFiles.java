package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data files that upkeep has failed to read, and passes over for a while so that the rest of its work goes on. */
public final class UnreadableFiles {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadableFiles.class);
    private static final Duration TIME = Duration.ofMinutes(1);

    /** After this many, a whole folder is probably gone, and one look at every file is quicker than a failure for each. */
    private static final int FAILURES_BEFORE_A_SURVEY = 8;

    private static final String ADVICE =
            "Restore it and run `tidemark repair TABLE`, or give it up with `--give-up FILE`.";
    private static final String ADVICE_ON_SIZE =
            "A file that is too large is sound, and `tidemark repair TABLE --give-up FILE` would lose its rows.";

    public static final String ADVICE_ON_DELETES =
            "It tells which rows are dead. Restore it, or run `tidemark repair TABLE`, which makes it again if it can.";

    /** Makes the key sets of commits again. */
    public interface KeyRemaker {
        /** Returns whether the object was such a set, and is back. */
        boolean remake(String location);

        void remakeMissing();
    }

    /** @param ofWholeRows the fault may lie in a column that only a rewrite reads */
    private record Failure(ParquetSource source, String message, String advice, long sinceNanos, boolean ofWholeRows) {}

    private final Term term;
    private final KeyRemaker lostKeys;
    private final Map<Long, Failure> byId = new ConcurrentSkipListMap<>();

    public UnreadableFiles(Term term, KeyRemaker lostKeys) {
        this.term = term;
        this.lostKeys = lostKeys;
    }

    /** Repeats the work until it meets no further unreadable file. Other damage ends it. */
    public void passOver(Runnable work) {
        passOver(work, false);
    }

    /** For work that reads every column. Its failures do not keep other work from a file's keys. */
    public void passOverInRewrite(Runnable work) {
        passOver(work, true);
    }

    private void passOver(Runnable work, boolean wholeRows) {
        releaseExpired();
        for (int failures = 1; ; failures++) {
            try {
                work.run();
                return;
            } catch (TidemarkException failure) {
                if (!remakeKeys(failure) && !note(failure, wholeRows)) {
                    throw failure;
                }
                if (failures == FAILURES_BEFORE_A_SURVEY) {
                    survey();
                }
            }
        }
    }

    public boolean has(DataFile file) {
        return has(file, false) || isAway(file);
    }

    public boolean cannotRewrite(DataFile file) {
        return has(file, true) || isAway(file);
    }

    private boolean isAway(DataFile file) {
        return term.node().store().health().standingOf(file.source().location()) == Standing.AWAY;
    }

    private boolean has(DataFile file, boolean wholeRows) {
        return byId.get(file.id()) instanceof Failure failure
                && (wholeRows || !failure.ofWholeRows())
                && failure.source().equals(file.source());
    }

    /** Lets each be tried again. */
    public void forget() {
        byId.clear();
    }

    /** For a request that has done all else. */
    public void requireNone() {
        if (term.node().store().health().standings().contains(Standing.AWAY)) {
            term.state()
                    .retainedFiles(FileQuery.without(FileTrait.OUTSIDE_STORE))
                    .filter(this::isAway)
                    .findFirst()
                    .ifPresent(file -> {
                        throw ErrorCode.UNAVAILABLE.error("Cannot read "
                                + term.node().store().uriOf(file.source().location())
                                + ": its store is away. All else is done. Repeat the request once it is back.");
                    });
        }
        List<Failure> failures = byId.keySet().stream()
                .filter(term.state()::retains)
                .flatMap(id -> Stream.ofNullable(term.state().file(id)))
                .filter(this::cannotRewrite)
                .flatMap(file -> Stream.ofNullable(byId.get(file.id())))
                .toList();
        if (!failures.isEmpty()) {
            throw report(
                    failures.stream().map(Failure::message).distinct().toList(),
                    failures.stream().map(Failure::advice).distinct().collect(Collectors.joining(" ")));
        }
    }

    /** An error that names the first few files. */
    public static TidemarkException report(List<String> problems, String advice) {
        int named = Math.min(problems.size(), 20);
        return ErrorCode.DAMAGED.error(String.join("\n", problems.subList(0, named))
                + (named < problems.size() ? "\nand " + (problems.size() - named) + " more files" : "")
                + "\nAll else is done. " + advice);
    }

    /** The object that is damaged, or too large for a worker's heap. */
    public static Optional<String> blamedIn(TidemarkException failure) {
        return failure instanceof DamagedObjectException damage
                ? Optional.of(damage.location())
                : NoRoomException.fileTooLargeIn(failure);
    }

    /** To try a file again, settling reads all the keys that it has missed. So a look at the file comes first. */
    private void releaseExpired() {
        Map<Long, Failure> expired = new TreeMap<>(byId);
        expired.values()
                .removeIf(
                        failure -> term.scheduler().since(failure.sinceNanos()).compareTo(TIME) <= 0);
        long now = term.scheduler().nanoTime();
        // Other jobs go on passing over them meanwhile.
        expired.replaceAll((id, failure) -> byId.merge(
                id,
                new Failure(failure.source(), failure.message(), failure.advice(), now, failure.ofWholeRows()),
                (_, next) -> next));
        Set<ParquetSource> unchanged = stillUnreadable(expired.entrySet().stream()
                .filter(failure -> term.state().retains(failure.getKey()))
                .map(failure -> failure.getValue().source())
                .toList());
        expired.forEach((id, failure) -> {
            if (!unchanged.contains(failure.source())) {
                byId.remove(id, failure);
            }
        });
    }

    private Set<ParquetSource> stillUnreadable(List<ParquetSource> sources) {
        try {
            return identities().check(sources).stream()
                    .filter(found -> found.problem() != null
                            || term.readFaults().stillFails(found.source().location()))
                    .map(FileIdentity.Status::source)
                    .collect(Collectors.toSet());
        } catch (TidemarkException unknown) {
            return Set.of();
        }
    }

    private boolean remakeKeys(TidemarkException failure) {
        return failure instanceof DamagedObjectException damage && lostKeys.remake(damage.location());
    }

    private boolean note(TidemarkException failure, boolean wholeRows) {
        if (!(blamedIn(failure).orElse(null) instanceof String location)) {
            return false;
        }
        List<DataFile> untried = term.confirmedState()
                .retainedFiles(FileQuery.ANY)
                .filter(file -> !has(file, wholeRows) && objectsOf(file).anyMatch(location::equals))
                .toList();
        if (untried.isEmpty()) {
            return false;
        }
        String advice = failure.code() == ErrorCode.TOO_LARGE ? ADVICE_ON_SIZE : ADVICE;
        for (DataFile file : untried) {
            boolean itself = location.equals(file.source().location());
            add(file, failure.getMessage(), itself ? advice : ADVICE_ON_DELETES, wholeRows && itself);
        }
        LOG.warn("Upkeep of table {} passes over a file. {}", term.state().name(), failure.getMessage());
        return true;
    }

    private static Stream<String> objectsOf(DataFile file) {
        return Stream.concat(
                Stream.of(file.source().location()),
                Stream.ofNullable(file.vector()).map(vector -> vector.slice().location()));
    }

    private FileIdentity identities() {
        return new FileIdentity(
                term.node().store(), term.scheduler(), term.node().cache());
    }

    private void survey() {
        lostKeys.remakeMissing();
        TableState state = term.state();
        // The others are settled from their commits' keys, and not read.
        List<DataFile> files =
                state.retainedFiles().filter(state.tail()::isPastOwnCommit).toList();
        List<FileIdentity.Status> found =
                identities().check(files.stream().map(DataFile::source).toList());
        for (int i = 0; i < files.size(); i++) {
            if (found.get(i).problem() instanceof String problem) {
                add(files.get(i), "Cannot read " + files.get(i).source().location() + ": " + problem, ADVICE, false);
            }
        }
    }

    private void add(DataFile file, String message, String advice, boolean ofWholeRows) {
        byId.put(
                file.id(),
                new Failure(file.source(), message, advice, term.scheduler().nanoTime(), ofWholeRows));
    }
}
