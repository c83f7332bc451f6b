package io.tidemark.engine.repair;

import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks for rot in files whose size and ETag are as they were. Only reading them shows it, and a lake is too large for that. */
record Scrub(Term term, int unsuspectedFiles) {
    private static final long UNSUSPECTED_BYTES = 1L << 30;
    private static final int UNSUSPECTED_FILES = 1000;
    private static final int CANDIDATES = 16 * UNSUSPECTED_FILES;

    Scrub(Term term) {
        this(term, UNSUSPECTED_FILES);
    }

    /** Reads the files on which a read has failed, and a sample of the others that is all of a small table. */
    List<Examiner.Finding> rottenAmong(Stream<DataFile> files) {
        Set<String> suspects = term.lostFiles().suspects();
        double share =
                (double) CANDIDATES / Math.max(1, term.state().files().stored().files());
        List<DataFile> shuffled = files.filter(file -> share >= 1
                        || suspects.contains(file.source().location())
                        || term.scheduler().random().nextDouble() < share)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(shuffled, term.scheduler().random());
        List<DataFile> chosen = new ArrayList<>();
        long bytes = 0;
        for (DataFile file : shuffled) {
            boolean room = bytes < UNSUSPECTED_BYTES && chosen.size() < unsuspectedFiles;
            if (room || suspects.contains(file.source().location())) {
                chosen.add(file);
                bytes += file.source().size();
            }
        }
        List<Examiner.Finding> rotten = new Examiner(term)
                .accept(chosen, term.state().schema().columns(), false, Effort.REQUESTED).stream()
                        .filter(finding -> !finding.tooLarge())
                        .toList();
        suspects.removeAll(chosen.stream().map(file -> file.source().location()).collect(Collectors.toSet()));
        rotten.forEach(finding -> suspects.add(finding.file().source().location()));
        return rotten;
    }
}
