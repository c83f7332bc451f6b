package io.tidemark.engine.receipts;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks a state's ledger about recent requests, as if it still held the receipts that have moved to the store. */
public record PastRequests(Storage node, TableState state) {
    private static final int PARALLEL_RUNS = 64;

    /** As {@link Ledger#judge}. */
    public OptionalLong judge(Ledger.Claim claim) {
        return knowing(claim.recentNames()).judge(claim);
    }

    public OptionalLong instantOf(String requestId) {
        return judge(new Ledger.Claim(requestId, List.of(), List.of()));
    }

    /** A ledger that is right about these names. Throws {@code unavailable} if a run cannot be read. */
    public Ledger knowing(List<String> names) {
        Ledger ledger = state.ledger();
        if (ledger.runsOfRecent().isEmpty() || names.isEmpty()) {
            return ledger;
        }
        Set<ReceiptKey> keys = names.stream().map(ReceiptKey::of).collect(Collectors.toSet());
        List<RunOfRequests> runs = runs().toList();
        try {
            int threads = runs.stream().allMatch(RunOfRequests::isAtHand) ? 1 : PARALLEL_RUNS;
            return ledger.recalling(node.scheduler().map(runs, threads, run -> run.among(keys)).stream()
                    .flatMap(List::stream));
        } catch (DamagedObjectException e) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot tell whether the request has committed before. If a repeat fails too, run `tidemark repair`. "
                            + e.getMessage(),
                    e);
        }
    }

    /** With all runs that can still be read, so that a lost one does not keep a table from being dropped. */
    public Ledger knowingAll() {
        return state.ledger().recalling(runs().flatMap(run -> {
            try {
                return run.all().stream();
            } catch (DamagedObjectException lost) {
                return Stream.empty();
            }
        }));
    }

    private Stream<RunOfRequests> runs() {
        return state.ledger().runsOfRecent().stream().map(run -> new RunOfRequests(node, run));
    }
}
