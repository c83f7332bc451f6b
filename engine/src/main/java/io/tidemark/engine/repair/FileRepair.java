package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.FilesWithdrawn;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings a table's record of its data files in line with what the store now holds. */
public record FileRepair(Term term) {

    private static final String ADVICE =
            "Restore each such file and repair again, or give it up with `--give-up FILE`.";
    private static final String ADVICE_FOR_A_SOURCE =
            "Restore each such file and repair again, or remove it from the source.";

    /**
     * Accepts the files that are proven the same, and indexes afresh those that need no proof. Then it throws if any
     * are left.
     *
     * @param whileSettled runs its second argument while the vectors of the files with these ids have all their deletes
     * @param lostDeletes damaged objects, without which a file's live rows cannot be read
     */
    public void accept(
            boolean trusted,
            boolean digestAll,
            RewrittenFiles rewritten,
            Set<String> lostDeletes,
            BiConsumer<List<Long>, Runnable> whileSettled) {
        TableState before = term.confirmedState();
        Map<String, ObjectInfo> present = new HashMap<>();
        List<DataFile> doubtful = new ArrayList<>();
        before.retainedFilesInSteps().forEach(files -> {
            Map<String, ObjectInfo> found = present(files);
            for (DataFile file : files) {
                ObjectInfo now = found.get(file.source().location());
                if (!unchanged(file.source(), now) || (digestAll && Digests.lacksDigest(file))) {
                    doubtful.add(file);
                    present.computeIfAbsent(file.source().location(), _ -> now);
                }
            }
            before.requireListable(doubtful.size());
        });
        List<Examiner.Finding> left = new Examiner(term)
                .accept(doubtful, List.of(), trusted, Effort.REQUESTED).stream()
                        .map(rewritten::review)
                        .toList();
        explainAbsent(left);
        // Settling would turn the tail's keys into deletes by position, so files that can do without it go first.
        if (!stillUnproven(left).isEmpty()) {
            whileSettled.accept(List.of(), () -> indexAfresh(left));
        }
        List<Long> unproven = stillUnproven(left);
        if (!unproven.isEmpty()) {
            whileSettled.accept(unproven, () -> indexAfresh(left));
        }
        Summing summing = new Summing(term);
        before.inSteps(Summing.withStoredSums(term.confirmedState()))
                .forEach(files -> summing.sum(summing.withLostSums(files), Effort.REQUESTED));
        if (digestAll) {
            before.inSteps(Summing.due(term.confirmedState())).forEach(files -> summing.sum(files, Effort.REQUESTED));
        }
        Set<Long> unaccepted = left.stream().map(finding -> finding.file().id()).collect(Collectors.toSet());
        List<Examiner.Finding> rotten = new Scrub(term)
                .rottenAmong(before.retainedFiles(FileQuery.ANY)
                        .filter(file -> !unaccepted.contains(file.id())
                                && !(file.vector() instanceof VectorRef vector
                                        && lostDeletes.contains(vector.slice().location()))));
        explainAbsent(rotten);
        TableState after = term.confirmedState();
        report(
                Stream.concat(left.stream(), rotten.stream())
                        .filter(finding -> after.retains(finding.file().id()))
                        .toList(),
                left.stream()
                        .anyMatch(finding -> mayBeRewritten(finding, present)
                                && !rewritten
                                        .locations()
                                        .contains(finding.file().source().location())));
        new EarlyExpiry(term).requireSoundFirstOutput();
    }

    /** A source may delete the files that it has removed. The expiry of the one removed last takes the others along. */
    private void explainAbsent(List<Examiner.Finding> unread) {
        // Any explanation catches up first, which shows the files that the source has removed during this repair.
        unread.stream()
                .map(Examiner.Finding::file)
                .filter(file -> term.state().retains(file.id()))
                .findFirst()
                .ifPresent(file -> term.lostFiles().explain(file.source().location()));
        unread.stream()
                .flatMap(finding ->
                        Stream.ofNullable(term.state().file(finding.file().id())))
                .filter(DataFile::removed)
                .sorted(Comparator.comparingLong(DataFile::removedAt).reversed())
                .forEachOrdered(file -> {
                    if (term.state().retains(file.id())) {
                        term.lostFiles().explain(file.source().location());
                    }
                });
    }

    /** Rot can fail even a look at a file. That one counts as absent, and so is examined. */
    private Map<String, ObjectInfo> present(List<DataFile> files) {
        FileIdentity identity = new FileIdentity(
                term.node().store(), term.scheduler(), term.node().cache());
        List<String> locations = new ArrayList<>(
                files.stream().map(file -> file.source().location()).toList());
        while (true) {
            try {
                return identity.find(locations, _ -> {});
            } catch (TidemarkException failure) {
                if (!(term.readFaults().explained(failure, term.state()) instanceof DamagedObjectException damage)
                        || !locations.removeIf(damage.location()::equals)) {
                    throw failure;
                }
            }
        }
    }

    private List<Long> stillUnproven(List<Examiner.Finding> left) {
        return left.stream()
                .filter(FileRepair::unproven)
                .map(finding -> finding.file().id())
                .filter(term.confirmedState()::retains)
                .toList();
    }

    private void indexAfresh(List<Examiner.Finding> left) {
        TableState state = term.confirmedState();
        Map<Long, ParquetSource> successors = new TreeMap<>();
        for (Examiner.Finding finding : left) {
            if (unproven(finding)
                    && state.file(finding.file().id()) instanceof DataFile file
                    && FilesWithdrawn.canSucceed(state, file)) {
                successors.put(file.id(), finding.examined().found());
            }
        }
        new EarlyExpiry(term).renew(state, successors);
    }

    private void report(List<Examiner.Finding> left, boolean anyMayBeRewritten) {
        if (!left.isEmpty()) {
            SoundInputs inputs = new SoundInputs(
                    term.state(),
                    left.stream()
                            .map(finding -> finding.file().source().location())
                            .collect(Collectors.toSet()));
            throw UnreadableFiles.report(
                    left.stream()
                            .map(finding -> "Cannot accept "
                                    + finding.file().source().location() + ": "
                                    + finding.examined().problem()
                                    + (unproven(finding) ? ", and its deleted rows are known only by position" : "")
                                    + inputs.describe(finding.file())
                                            .map(where -> "; " + where)
                                            .orElse(""))
                            .toList(),
                    (term.state().following() == null ? ADVICE : ADVICE_FOR_A_SOURCE)
                            + (left.stream()
                                            .anyMatch(
                                                    finding -> unproven(finding) && Digests.lacksDigest(finding.file()))
                                    ? " If you know its bytes to be the same, add `--trust`."
                                    : "")
                            + (anyMayBeRewritten
                                    ? " If you wrote the same rows again in another order, and it is no rotten copy, add `--rewritten FILE`."
                                    : ""));
        }
    }

    private static boolean mayBeRewritten(Examiner.Finding finding, Map<String, ObjectInfo> present) {
        ParquetSource source = finding.file().source();
        return finding.examined().failsDigest()
                && source.outsideStore()
                && finding.file().vector() == null
                && !unchanged(source, present.get(source.location()));
    }

    private static boolean unchanged(ParquetSource source, @Nullable ObjectInfo now) {
        return now != null
                && now.size() == source.size()
                && (source.etag() == null || source.etag().equals(now.etag()));
    }

    private static boolean unproven(Examiner.Finding finding) {
        return finding.examined().likeness() == Examination.Likeness.UNPROVEN;
    }
}
