package io.tidemark.store.health;

import java.time.Duration;
import java.util.regex.Pattern;

/**
 * A store has failed this process, or kept it waiting, for seconds on end.
 *
 * @param store its place in the cluster's layout, which is the same on every node
 * @param summary names the store
 * @param cause its last error, which may name any table's object
 * @param failing and not merely slow
 * @param vital no other store can take its place
 * @param ofLogPuts which a probe does not try
 * @param usual how long its slowest kind of request takes, or zero if that is not known
 */
public record StoreTrouble(
        int store, String summary, String cause, boolean failing, boolean vital, boolean ofLogPuts, Duration usual) {
    /** A commit has about 15 s, for four requests in turn and the two of the slot before its own. */
    private static final Duration SLOWEST_FOR_A_COMMIT = Duration.ofMillis(2500);

    /** From the first word with a slash to the last, since a name may have spaces. */
    private static final Pattern PATHS = Pattern.compile("\\S*/(.*/)?[^\\s:]*", Pattern.DOTALL);

    public String problem() {
        return summary + " " + cause;
    }

    /** For any caller with a token. */
    public String withoutObjects() {
        return summary + " " + PATHS.matcher(cause).replaceFirst("an object");
    }

    public String withoutPaths() {
        return failing ? "A store fails" : "A store is slow";
    }

    public boolean outlastsCommits() {
        return vital && usual.compareTo(SLOWEST_FOR_A_COMMIT) >= 0;
    }

    public boolean crippling() {
        return failing && vital;
    }
}
