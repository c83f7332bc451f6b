package io.tidemark.engine.follow;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has workers copy the keys of one round's equality deletes for the tail, under that round's pin. */
final class TailKeys implements AutoCloseable {
    private static final int FILES_PER_TASK = 256;

    private final Term term;
    private final Workers workers;
    private final RoundPin pin;
    private final Set<SourceFile> files = new LinkedHashSet<>();
    private final List<Workers.Begun<StoreDeletedKeys.Stored>> begun = new ArrayList<>();

    TailKeys(Term term, Workers workers, RoundPin pin) {
        this.term = term;
        this.workers = workers;
        this.pin = pin;
    }

    RoundPin pin() {
        return pin;
    }

    /** Passes over those that it has begun with. */
    void begin(String layout, List<SourceFile> deletes) {
        List<SourceFile> fresh = deletes.stream().filter(files::add).toList();
        long keys = fresh.stream().mapToLong(SourceFile::rows).sum();
        double keysPerTask = term.taskRows(keys);
        List<StoreDeletedKeys> tasks =
                Groups.packed(fresh, file -> Math.max(file.rows() / keysPerTask, 1.0 / FILES_PER_TASK)).stream()
                        .map(some ->
                                new StoreDeletedKeys(layout, some, pin.job().output()))
                        .toList();
        begun.add(workers.begin(tasks, tasks.size() == 1 && keys <= DeleteSearch.fewRows(term)));
    }

    Map<SourceFile, List<StoredKeys>> await() {
        Map<SourceFile, List<StoredKeys>> stored = new HashMap<>();
        Iterator<SourceFile> inOrder = files.iterator();
        begun.stream()
                .flatMap(tasks -> tasks.results().stream())
                .forEach(some -> some.byFile().forEach(sets -> stored.put(inOrder.next(), sets)));
        return stored;
    }

    @Override
    public void close() {
        begun.forEach(Workers.Begun::close);
    }
}
