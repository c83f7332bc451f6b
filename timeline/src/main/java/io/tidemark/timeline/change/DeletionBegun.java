package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.OptionalLong;

/** Begins a deletion of the rows that match at this record's instant. */
public record DeletionBegun(Deletion deletion, long receiptsJudgedAt) implements Change {

    /** A repeat gets the instant at which the deletion ended, or else that of its pin. */
    @Override
    public Verdict decide(TableState state) {
        Following.refuseWrite(state);
        state.ledger().requireNoneStoredSince(receiptsJudgedAt);
        OptionalLong first = state.ledger().judge(deletion.claim());
        if (first.isPresent()) {
            return new Verdict.AlreadyDone(first.getAsLong());
        }
        state.ledger().requireNoneArchivedSince(receiptsJudgedAt);
        OptionalLong pin = deletion.pinIn(state);
        if (pin.isPresent()) {
            return new Verdict.AlreadyDone(pin.getAsLong());
        }
        if (state.ledger().rejectedAfter(deletion.nameOfFailure(), receiptsJudgedAt)) {
            throw ErrorCode.UNAVAILABLE.error("Another copy of the request has just failed. Repeat the request.");
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.pins = draft.pins.plus(
                draft.instant,
                new Pin(
                        draft.instant,
                        Pin.Kind.DELETE,
                        draft.files.nextId(),
                        draft.tail.log().through(),
                        deletion));
    }
}
