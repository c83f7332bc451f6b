package io.tidemark.timeline.log;

import io.tidemark.timeline.state.TableState;

/** The state after a slot, and that slot's token. A checkpoint is a stored head. */
public record Head(long slot, String token, TableState state) {
    public static final Head START = new Head(0, "", TableState.UNBORN);
}
