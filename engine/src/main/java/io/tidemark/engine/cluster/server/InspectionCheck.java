package io.tidemark.engine.cluster.server;

import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.commit.ReadFooters;

/**
 * A worker's inspection of files counts only while no node of an earlier release is about. This is asked when the
 * report comes, since such a worker may join in the middle of an import.
 */
final class InspectionCheck {
    private InspectionCheck() {}

    static Message.Report at(Message.Report report, Host host) {
        return host.board().taskOf(report) instanceof ReadFooters
                        && host.placement().membership().lowestLevelHeard() < ReadFooters.LEVEL_OF_TODAYS_CHECKS
                ? new Message.Report(report.worker(), report.task(), ReadFooters.declined())
                : report;
    }
}
