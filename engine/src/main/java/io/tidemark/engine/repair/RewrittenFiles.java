package io.tidemark.engine.repair;

import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Imported files that their owner says to have written again. Nothing else tells such a file from a rotten copy. */
public record RewrittenFiles(Term term, Set<String> locations) {
    public static RewrittenFiles named(Term term, List<String> names) {
        if (names.isEmpty()) {
            return new RewrittenFiles(term, Set.of());
        }
        TableState state = term.confirmedState();
        Following.refuseWrite(state);
        return new RewrittenFiles(term, new FileNames(term.node().store()).locationsOf(names, state, Stream.empty()));
    }

    /** A named file counts as unproven in spite of its digest, if it has a new ETag and all its pages can be read. */
    Examiner.Finding review(Examiner.Finding finding) {
        DataFile file = finding.file();
        if (!finding.examined().failsDigest()
                || !locations.contains(file.source().location())) {
            return finding;
        }
        return new Examiner(term)
                .onAWorker(new ExamineFiles(List.of(file.withSource(withoutDigest(file.source()))), List.of()))
                .map(findings -> findings.byFile().getFirst())
                .filter(examined -> examined.likeness() == Examination.Likeness.UNPROVEN)
                .map(examined -> new Examiner.Finding(
                        file, new Examination(examined.likeness(), examined.found(), "it was written again")))
                .orElse(finding);
    }

    private static ParquetSource withoutDigest(ParquetSource source) {
        return new ParquetSource(
                source.location(),
                source.size(),
                source.etag(),
                source.footerLength(),
                source.footerChecksum(),
                source.rows(),
                source.binding());
    }
}
