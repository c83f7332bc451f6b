package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data files that upkeep has failed to read, and passes over for a while so that the rest of its work goes on. */
public final class UnreadableFiles {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadableFiles.class);
    private static final Duration TIME = Duration.ofMinutes(1);

    /** After this many, a whole folder is probably gone, and one look at every file is quicker than a failure for each. */
    private static final int FAILURES_BEFORE_A_SURVEY = 8;

    private record Failure(ParquetSource source, String message, long sinceNanos) {}

    private final Term term;
    private final Map<Long, Failure> byId = new ConcurrentSkipListMap<>();

    public UnreadableFiles(Term term) {
        this.term = term;
    }

    /** Repeats the work until it meets no further unreadable file. Other damage ends it. */
    public void passOver(Runnable work) {
        byId.values()
                .removeIf(
                        failure -> term.scheduler().since(failure.sinceNanos()).compareTo(TIME) > 0);
        for (int failures = 1; ; failures++) {
            try {
                work.run();
                return;
            } catch (DamagedObjectException damage) {
                if (!note(damage)) {
                    throw damage;
                }
                if (failures == FAILURES_BEFORE_A_SURVEY) {
                    survey();
                }
            }
        }
    }

    public boolean has(DataFile file) {
        return byId.get(file.id()) instanceof Failure failure
                && failure.source().equals(file.source());
    }

    /** Lets each be tried again. */
    public void forget() {
        byId.clear();
    }

    /** For a request that has done all else. */
    public void requireNone() {
        List<String> problems = term.state()
                .retainedFiles()
                .filter(this::has)
                .flatMap(file -> Stream.ofNullable(byId.get(file.id())))
                .map(Failure::message)
                .toList();
        if (!problems.isEmpty()) {
            throw report(problems, "Restore it and run `tidemark repair TABLE`, or give it up with `--give-up FILE`.");
        }
    }

    /** An error that names the first few files. */
    public static TidemarkException report(List<String> problems, String advice) {
        int named = Math.min(problems.size(), 20);
        return ErrorCode.DAMAGED.error(String.join("\n", problems.subList(0, named))
                + (named < problems.size() ? "\nand " + (problems.size() - named) + " more files" : "")
                + "\nAll else is done. " + advice);
    }

    private boolean note(DamagedObjectException damage) {
        List<DataFile> harmed = term.confirmedState()
                .retainedFiles()
                .filter(file -> file.source().location().equals(damage.location())
                        || (file.vector() instanceof VectorRef vector
                                && vector.slice().location().equals(damage.location())))
                .filter(file -> !has(file))
                .toList();
        for (DataFile file : harmed) {
            String location = file.source().location();
            add(file, damage.getMessage() + (location.equals(damage.location()) ? "" : " (for " + location + ")"));
        }
        if (!harmed.isEmpty()) {
            LOG.warn("Upkeep of table {} passes over a file. {}", term.state().name(), damage.getMessage());
        }
        return !harmed.isEmpty();
    }

    private void survey() {
        TableState state = term.state();
        // The others are settled from their commits' keys, and not read.
        List<DataFile> files =
                state.retainedFiles().filter(state.tail()::isPastOwnCommit).toList();
        List<FileIdentity.Status> found = new FileIdentity(
                        term.node().store(), term.scheduler(), term.node().cache())
                .check(files.stream().map(DataFile::source).toList());
        for (int i = 0; i < files.size(); i++) {
            if (found.get(i).problem() instanceof String problem) {
                add(files.get(i), "Cannot read " + files.get(i).source().location() + ": " + problem);
            }
        }
    }

    private void add(DataFile file, String message) {
        byId.put(file.id(), new Failure(file.source(), message, term.scheduler().nanoTime()));
    }
}
