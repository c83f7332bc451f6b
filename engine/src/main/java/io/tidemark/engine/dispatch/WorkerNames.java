package io.tidemark.engine.dispatch;

/** Each start of a node adds another suffix to its name. */
public final class WorkerNames {
    private WorkerNames() {}

    public static String nodeOf(String worker) {
        int suffix = worker.lastIndexOf('#');
        return suffix < 0 ? worker : worker.substring(0, suffix);
    }
}
