package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;

/** Begins a job. */
public record PinTaken(Pin.Kind kind) implements Change {
    @Override
    public Verdict decide(TableState state) {
        // A job replaces vectors with what it read plus what it found, so two at once would lose deletes.
        Checks.require(
                kind != Pin.Kind.SETTLE || state.pins().values().stream().noneMatch(pin -> pin.kind() == kind),
                "Another job is writing vectors");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.pins = draft.pins.plus(
                draft.instant,
                new Pin(
                        draft.instant,
                        kind,
                        draft.files.nextId(),
                        draft.tail.log().through()));
    }
}
