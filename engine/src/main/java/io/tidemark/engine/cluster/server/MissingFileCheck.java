package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.store.ObjectStore;

/** A worker that lacks a mount finds every file in it missing. The server's own look costs one small request. */
final class MissingFileCheck {
    private MissingFileCheck() {}

    /** Turns a report of an object that is not missing after all into one of the worker's own trouble. */
    static Message.Report at(Message.Report report, ObjectStore store) {
        Failure failure = report.result().failure();
        if (failure == null || !(failure.toException() instanceof MissingObjectException missing)) {
            return report;
        }
        String trouble;
        try {
            if (store.stat(missing.location()).isEmpty()) {
                return report;
            }
            trouble = "which the server can. Check that worker's mounts and stores.";
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                return report;
            }
            trouble = "and the server cannot look: " + e.getMessage();
        }
        String message = "Worker " + report.worker() + " cannot see " + missing.location() + ", " + trouble;
        return new Message.Report(
                report.worker(), report.task(), Result.of(new Failure(ErrorCode.UNAVAILABLE, message, null)));
    }
}
