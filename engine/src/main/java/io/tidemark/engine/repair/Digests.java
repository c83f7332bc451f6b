package io.tidemark.engine.repair;

import io.tidemark.engine.compaction.CompactionPlan;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Takes the digests of files taken in place, a few in each round of upkeep, so that reads and repairs have proof. */
public final class Digests {
    /** A trickle: an import of any size is not read in bulk unless its owner asks. */
    private static final double BYTES_PER_ROUND = 256 << 20;

    private static final int FILES_PER_ROUND = 256;
    private static final int SUMS_LOOKED_AT_PER_ROUND = 8;

    private final Term term;
    private final Set<Long> changed = new HashSet<>();

    /** Compaction soon takes a small file that came after this instant, unless it finds no other. */
    private long lastRound;

    public Digests(Term term) {
        this.term = term;
    }

    /** Files with dead rows come first, because any other can be indexed afresh for lack of proof. */
    public void round() {
        TableState state = term.state();
        List<DataFile> undigested = roundOf(state.filesAt(state.instant())
                .filter(Digests::lacksDigest)
                .sorted(Comparator.comparing((DataFile file) -> file.vector() == null)));
        new Examiner(term)
                .accept(undigested, List.of(), false, Effort.BACKGROUND)
                .forEach(finding -> changed.add(finding.file().id()));
        changed.addAll(new Summing(term).sum(roundOf(Summing.due(term.state()).stream()), Effort.BACKGROUND));
        lastRound = state.instant();
        replaceLostSums();
    }

    /** A file that has changed gets none, and is not read again in this term. */
    private void replaceLostSums() {
        List<DataFile> sample = new ArrayList<>(Summing.withStoredSums(term.state()));
        sample.removeIf(file -> changed.contains(file.id()));
        Collections.shuffle(sample, term.scheduler().random());
        Summing summing = new Summing(term);
        List<DataFile> lost =
                roundOf(summing
                        .withLostSums(
                                sample.stream().limit(SUMS_LOOKED_AT_PER_ROUND).toList())
                        .stream());
        summing.sum(lost, Effort.BACKGROUND);
        List<DataFile> now = lost.stream()
                .flatMap(file -> Stream.ofNullable(term.state().file(file.id())))
                .filter(file -> file.source().storedSums() != null)
                .toList();
        summing.withLostSums(now).forEach(file -> changed.add(file.id()));
    }

    private List<DataFile> roundOf(Stream<DataFile> files) {
        List<DataFile> wanted = files.filter(file -> !changed.contains(file.id())
                        && (file.addedAt() <= lastRound || !CompactionPlan.joinable(file, term.settings())))
                .limit(FILES_PER_ROUND)
                .toList();
        return wanted.isEmpty()
                ? wanted
                : Groups.packed(wanted, file -> file.source().size() / BYTES_PER_ROUND)
                        .getFirst();
    }

    static boolean lacksDigest(DataFile file) {
        return file.source().etag() != null && file.source().digest() == null;
    }
}
