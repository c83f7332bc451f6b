package io.tidemark.engine.receipts;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Asks both the state and its runs on the store whether files have been committed.
 *
 * @param fresh asked only when a run cannot be read
 */
public record TakenFiles(Storage node, TableState state, Supplier<TableState> fresh) {
    private static final int PARALLEL_RUNS = 16;

    public List<String> untaken(List<String> files) {
        Set<String> archived = archived(files).keySet();
        return files.stream()
                .filter(file -> state.ledger().canStillCommit(file) && !archived.contains(file))
                .toList();
    }

    /** As the ledger would if it still had every receipt. */
    public OptionalLong judge(Ledger.Claim claim) {
        OptionalLong first = new PastRequests(node, state).judge(claim);
        if (first.isEmpty()) {
            archived(claim.files()).entrySet().stream()
                    .min(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                    .ifPresent(oldest -> {
                        throw oldest.getValue() < state.ledger().voidBefore()
                                ? Ledger.tooOld(claim, "file " + oldest.getKey())
                                : Ledger.used("File " + oldest.getKey(), oldest.getValue());
                    });
        }
        return first;
    }

    /** As {@link Ledger#tookAt}. */
    public boolean tookAt(Ledger.Claim claim, long instant) {
        Map<String, Long> archived = state.ledger().runs().stream().anyMatch(run -> run.before() == instant + 1)
                ? archived(claim.files())
                : Map.of();
        List<String> others = claim.files().stream()
                .filter(file -> archived.getOrDefault(file, 0L) != instant)
                .toList();
        return new PastRequests(node, state)
                .knowing(claim.recentNames())
                .tookAt(new Ledger.Claim(claim.requestId(), claim.uploads(), others), instant);
    }

    /** Those that a run has, each with the latest instant at which it may have been taken. */
    private Map<String, Long> archived(List<String> files) {
        List<ReceiptRun> runs = state.ledger().runs();
        if (runs.isEmpty() || files.isEmpty()) {
            return Map.of();
        }
        List<ReceiptKey> keys = files.stream().map(ReceiptKey::of).toList();
        Map<ReceiptKey, Long> found = new ConcurrentHashMap<>();
        node.scheduler().map(runs, PARALLEL_RUNS, run -> {
            among(run, keys, files).forEach(key -> found.merge(key, run.before() - 1, Math::min));
            return run;
        });
        Map<String, Long> taken = new HashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            if (found.get(keys.get(i)) instanceof Long instant) {
                taken.put(files.get(i), instant);
            }
        }
        return taken;
    }

    private List<ReceiptKey> among(ReceiptRun run, List<ReceiptKey> keys, List<String> files) {
        try {
            return new RunOfReceipts(node, run).among(keys);
        } catch (DamagedObjectException e) {
            if (!fresh.get().ledger().runs().contains(run)) {
                throw ErrorCode.UNAVAILABLE.error("Cleanup overtook the request. Repeat it.", e);
            }
            // An Iceberg client's file has been deleted before its receipt moves, so one that is there is another.
            if (files.stream().allMatch(file -> file.startsWith(state.paths().incoming()))) {
                return List.of();
            }
            throw e;
        }
    }
}
