package io.tidemark.engine.receipts;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks both the state and its runs on the store whether files have been committed.
 *
 * @param fresh asked only when a run cannot be read
 */
public record TakenFiles(NodeContext node, TableState state, Supplier<TableState> fresh) {
    private static final int PARALLEL_RUNS = 16;

    public List<String> untaken(List<String> files) {
        Set<String> archived = archived(files);
        return files.stream()
                .filter(file -> state.ledger().canStillCommit(file) && !archived.contains(file))
                .toList();
    }

    /** Throws as the ledger would if it still had every receipt. */
    public void judge(Ledger.Claim claim) {
        if (state.ledger().judge(claim).isEmpty()) {
            archived(claim.files()).stream().sorted().findFirst().ifPresent(file -> {
                throw Ledger.tooOld(claim, "file " + file);
            });
        }
    }

    private Set<String> archived(List<String> files) {
        List<ReceiptRun> runs = state.ledger().runs();
        if (runs.isEmpty() || files.isEmpty()) {
            return Set.of();
        }
        List<ReceiptKey> keys = files.stream().map(ReceiptKey::of).toList();
        Set<ReceiptKey> found = node.scheduler().map(runs, PARALLEL_RUNS, run -> among(run, keys, files)).stream()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        return found.isEmpty()
                ? Set.of()
                : files.stream()
                        .filter(file -> found.contains(ReceiptKey.of(file)))
                        .collect(Collectors.toSet());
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
