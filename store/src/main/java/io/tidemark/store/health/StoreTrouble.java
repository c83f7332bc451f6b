package io.tidemark.store.health;

/**
 * A store has failed this process, or kept it waiting, for seconds on end.
 *
 * @param store its place in the cluster's layout, which is the same on every node
 * @param failing and not merely slow
 * @param vital no other store can take its place
 * @param ofLogPuts which a probe does not try
 */
public record StoreTrouble(int store, String problem, boolean failing, boolean vital, boolean ofLogPuts) {
    public boolean crippling() {
        return failing && vital;
    }
}
