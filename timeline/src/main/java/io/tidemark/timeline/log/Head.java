package io.tidemark.timeline.log;

import io.tidemark.timeline.state.TableState;

/** The state after a slot, and that slot's token. A checkpoint is a stored head. */
public record Head(long slot, String token, TableState state) {
    public static final Head START = new Head(0, "", TableState.UNBORN);

    private static final int LEVEL_OF_TERMS = 6;

    /** No other token has it, since they are all hexadecimal. */
    private static final String BY_TERMS = "~";

    /** Makes the token of the slot that leads to a state, and keeps its length. */
    static String tokenFor(TableState state, String unique) {
        return state.header().level() >= LEVEL_OF_TERMS ? BY_TERMS + unique.substring(1) : unique;
    }

    public static boolean isByTerms(String token) {
        return token.startsWith(BY_TERMS);
    }

    /** Whether the next slot is named by its term. If not, the log is still a numbered one. */
    public boolean byTerms() {
        return isByTerms(token);
    }
}
