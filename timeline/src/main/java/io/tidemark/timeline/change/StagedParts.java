package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a large commit has put in place beforehand, so that its own record is small.
 *
 * @param pin owns the {@link Intake} that has its files
 * @param receipts of those files, or null if its claim has them
 * @param claimed tells those receipts. Only the sequencer that decides the commit has it.
 */
public record StagedParts(
        long pin,
        int pages,
        @Nullable ReceiptRun receipts,
        @JsonIgnore @Nullable Predicate<ReceiptKey> claimed) {
    void check(TableState state, long filesJudgedAt) {
        Checks.pin(state, pin);
        FilesStaged.requireAll(state, pin, pages);
        if (claimed != null
                && (state.ledger().runs().stream().anyMatch(run -> run.before() > filesJudgedAt + 1)
                        || state.ledger().receiptsAfter(filesJudgedAt).stream().anyMatch(claimed))) {
            throw ErrorCode.UNAVAILABLE.error("Another commit may have taken one of the files. Repeat the request.");
        }
    }

    void apply(Draft draft) {
        draft.adoptFiles(pin, pages, draft.instant);
        if (receipts != null) {
            draft.ledger = draft.ledger.archiving(
                    List.of(), List.of(), new ReceiptRun(receipts.location(), receipts.count(), draft.instant + 1));
        }
    }
}
