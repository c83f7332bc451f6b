package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * Shows that a followed table's earlier instants must expire before their time. Only the class that gathers a kind's evidence
 * can make it.
 */
abstract sealed class ExpiryProof
        permits RemovalInquiry.Gone, SourceChecks.Unconfirmed, Mirror.Retaken, OutdatedSnapshots.Outdated {
    private final Cleaned expiry;

    ExpiryProof(long oldestKept, TableState state) {
        expiry = new Cleaned(oldestKept, 0, state.files().idsRemovedThrough(oldestKept), List.of());
    }

    void expire(Term term) {
        term.record(expiry);
    }
}
