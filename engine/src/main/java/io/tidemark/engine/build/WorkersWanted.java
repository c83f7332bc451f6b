package io.tidemark.engine.build;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.FileSet;

/** How many workers a table's build is worth. See journal/decisions/the-pipeline-of-a-build.md. */
final class WorkersWanted {
    /** So that a slow or odd worker's tasks have others to go to. */
    private static final int LEAST_WORKERS = 4;

    /** That is about as much work as a cold process spends on warming up. */
    private static final int TASKS_PER_WORKER = 2;

    /** A file's requests cost as much as this share of a task's rows. */
    private static final int FILES_PER_TASK = 256;

    /** A merge calls each other worker, and those calls cost as much as this share of a task's rows. */
    private static final int PEERS_PER_TASK = 128;

    private WorkersWanted() {}

    static int workersFor(Term term) {
        FileSet.Totals table = term.state().files().live();
        return workersFor(table.rows(), table.files(), term.settings().taskRows());
    }

    static int workersFor(long rows, long files, long taskRows) {
        double tasks = (double) rows / taskRows + (double) files / FILES_PER_TASK;
        return (int) Math.max(LEAST_WORKERS, Math.min(tasks / TASKS_PER_WORKER, Math.sqrt(tasks * PEERS_PER_TASK)));
    }
}
