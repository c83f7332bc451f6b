package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.store.Slice;
import io.tidemark.store.WholeObjects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * No job gets a task's result before this server has seen the task's outputs in its own store. A record of them lets
 * cleanup delete what they replace, so a worker's word is not enough.
 */
final class OutputCheck {
    private static final Logger LOG = LoggerFactory.getLogger(OutputCheck.class);

    private OutputCheck() {}

    /**
     * Turns a report of outputs that are not whole into a failure, so that the task is run again, by another worker if
     * there is one. Throws if the store does not answer, and the worker then repeats its report.
     */
    static Message.Report at(Message.Report report, TaskBoard board, Storage node) {
        if (report.result().failure() != null || !(board.taskOf(report) instanceof WritingTask<?> task)) {
            return report;
        }
        board.noteEnded(report);
        String flaw = WholeObjects.firstFlaw(node.store(), node.scheduler(), outputs(task, report.result()))
                .orElse(null);
        // Cleanup may take the outputs of a task that nobody waits for any more.
        if (flaw == null || board.taskOf(report) == null) {
            return report;
        }
        String message = "Worker " + report.worker() + " reported an output that this server does not find: " + flaw
                + ". Check that the worker uses this server's stores.";
        LOG.warn(message);
        return new Message.Report(
                report.worker(), report.task(), Result.of(new Failure(ErrorCode.UNAVAILABLE, message, null)));
    }

    private static <R> Stream<Slice> outputs(WritingTask<R> task, Result result) {
        return task.outputsIn(result.get(task.resultType()));
    }
}
