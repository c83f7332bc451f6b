package io.tidemark.interop;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.workload.Workload;
import io.tidemark.iceberg.metadata.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.Table;

/** Writers in an open loop, each with a thread and a catalog of its own, and Iceberg's default retries. */
final class AppendLoad {
    private final Workload workload;
    private final long startNanos = System.nanoTime();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Semaphore finished = new Semaphore(0);
    private final Set<Integer> committed = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> failures = new ConcurrentHashMap<>();
    private final Samples fromDue = new Samples();
    private final Samples commitCalls = new Samples();

    AppendLoad(Workload workload, List<Table> writers, int commits) {
        this.workload = workload;
        for (int writer = 0; writer < writers.size(); writer++) {
            Table table = writers.get(writer);
            IntStream batches = IntStream.iterate(writer, batch -> batch < commits, batch -> batch + writers.size());
            threads.execute(() -> batches.forEach(batch -> append(table, batch)));
        }
    }

    void awaitFinished(int commits) {
        finished.acquireUninterruptibly(commits);
    }

    ObjectNode finish() {
        threads.close();
        Window all = new Window(startNanos, System.nanoTime());
        ObjectNode report = Json.object()
                .put("committed", committed.size())
                .put(
                        "failed",
                        failures.values().stream().mapToInt(Integer::intValue).sum())
                .put("seconds", (System.nanoTime() - startNanos) / 1e9);
        ObjectMapper mapper = new ObjectMapper();
        report.set("failures", mapper.valueToTree(failures));
        report.set("commit_call_ms", mapper.valueToTree(commitCalls.within(all)));
        return report.set("from_due_ms", mapper.valueToTree(fromDue.within(all)));
    }

    /** The serials of the rows whose commits were acknowledged. */
    LongStream committed() {
        return committed.stream().flatMapToLong(workload::upserts);
    }

    /** A commit may have each key only once, so the last row of a key stands for the others. */
    private List<Object[]> rowsOf(int batch) {
        boolean keyed = !workload.shape().keyColumns().isEmpty();
        Map<Long, Object[]> rows = new LinkedHashMap<>();
        workload.upserts(batch)
                .forEach(serial -> rows.put(keyed ? workload.keyOf(serial) : serial, workload.row(serial)));
        return List.copyOf(rows.values());
    }

    private void append(Table table, int batch) {
        long due = startNanos + workload.traffic().due(batch).toNanos();
        while (System.nanoTime() < due) {
            LockSupport.parkNanos(due - System.nanoTime());
        }
        try {
            var file = StockClients.writeFile(table, rowsOf(batch));
            long called = System.nanoTime();
            table.newAppend().appendFile(file).commit();
            commitCalls.add(called);
            fromDue.add(due);
            committed.add(batch);
        } catch (RuntimeException e) {
            failures.merge(e.getClass().getSimpleName(), 1, Integer::sum);
        } finally {
            finished.release();
        }
    }
}
