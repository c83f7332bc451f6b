package io.tidemark.engine.cluster.identity;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which store a worker of release 0.3.0 or earlier uses, since it cannot introduce itself. Its first task is to list
 * a folder that has just got a new {@linkplain Proofs proof}. A process that fails gets no second try, which a copy might win.
 */
public final class OlderWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(OlderWorkers.class);
    private static final Duration POLL_WAIT = Duration.ofMillis(100);

    private record Test(long task, String proof) {}

    private final Proofs proofs;
    private final Scheduler scheduler;
    private final Map<String, Test> tests = new ConcurrentHashMap<>();
    private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();

    public OlderWorkers(Proofs proofs, Scheduler scheduler) {
        this.proofs = proofs;
        this.scheduler = scheduler;
    }

    /** Whether it uses this store, once that is known. {@code process} differs after each restart. */
    public Optional<Boolean> verdictOn(String process) {
        return Optional.ofNullable(verdicts.get(process));
    }

    /** Stands in for the server until there is a verdict. */
    public byte[] handle(String process, byte[] message) {
        return Smile.write(Result.of(() -> switch (Smile.read(message, Message.class)) {
            case Message.Poll poll -> new Message.Assignments(tasksFor(process, poll), 0, false, 0);
            case Message.Report report -> {
                judge(process, report);
                yield true;
            }
            default -> throw ErrorCode.UNAVAILABLE.error("The caller has not shown that it uses this node's store");
        }));
    }

    private List<Message.Assignment> tasksFor(String process, Message.Poll poll) {
        scheduler.sleep(POLL_WAIT);
        if (verdicts.containsKey(process)
                || (tests.get(process) instanceof Test given && poll.running().contains(given.task()))) {
            return List.of();
        }
        Test test = new Test(scheduler.random().nextLong(), proofs.writeNew());
        tests.put(process, test);
        return List.of(new Message.Assignment(
                test.task(), Lane.READ, Smile.write(new ListUnnamed(Proofs.FOLDER, 0, new long[0]))));
    }

    private void judge(String process, Message.Report report) {
        if (!(tests.get(process) instanceof Test test) || test.task() != report.task()) {
            return;
        }
        tests.remove(process);
        if (report.result().failure() != null) {
            return;
        }
        ListUnnamed.Found found = report.result().get(ListUnnamed.Found.class);
        if (found.locations().contains(Proofs.FOLDER + test.proof())) {
            verdicts.put(process, true);
        } else if (found.unavailable() == null && proofs.has(test.proof())) {
            verdicts.put(process, false);
            LOG.warn("The worker {} uses another store, or a copy of this one. It gets no tasks.", report.worker());
        }
    }
}
