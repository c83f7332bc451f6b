package io.tidemark.engine.follow;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.PackedFiles;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The footers that workers have read. They are kept until a record has them, so that a second try does not read all again. */
final class Footers {
    static final int PER_TASK = PackedFiles.MOST_FILES;

    /** So many take a moment. */
    static final int QUICK = 256;

    private final Term term;
    private final Workers workers;
    private final Map<SourceFile.Key, ParquetSource> footers = new HashMap<>();
    private String layoutOfFooters = "";

    Footers(Term term, Workers workers) {
        this.term = term;
        this.workers = workers;
    }

    ParquetSource of(SourceFile.Key file) {
        return Objects.requireNonNull(footers.get(file));
    }

    void clear() {
        footers.clear();
    }

    /** Reads those of the data files, and forgets all others. */
    void read(SourceHead head, Stream<SourceFile> listed) {
        String layout = head.layoutFor(term.state());
        List<SourceFile> added = listed.filter(SourceFile::holdsRows).toList();
        if (!layout.equals(layoutOfFooters)) {
            footers.clear();
            layoutOfFooters = layout;
        }
        // With no sequence number, a key may have passed to another file since the last try.
        footers.keySet().removeIf(key -> key.provenance().sequence() == 0);

        footers.keySet().retainAll(added.stream().map(SourceFile::key).collect(Collectors.toSet()));
        List<SourceFile> unread =
                added.stream().filter(file -> !footers.containsKey(file.key())).toList();
        String packFor = Objects.requireNonNull(term.state().following()).position() == null
                ? term.state().id()
                : null;
        List<InspectFiles> tasks = Groups.ofSize(unread, PER_TASK).stream()
                .map(files -> new InspectFiles(layout, head.schema(), files, packFor))
                .toList();
        Iterator<SourceFile> files = unread.iterator();
        workers.runAll(tasks, unread.size() <= QUICK)
                .forEach(inspected -> inspected
                        .list()
                        .forEach(footer -> footers.put(files.next().key(), footer)));
    }
}
