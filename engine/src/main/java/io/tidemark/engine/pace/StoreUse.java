package io.tidemark.engine.pace;

/**
 * How one lane of a worker has used the stores in the last moments.
 *
 * @param heldShare the share of that time for which the pace was the limit
 * @param shared whether it used stores that commits use too
 * @param apart whether it used stores apart from ingest
 */
public record StoreUse(double heldShare, boolean shared, boolean apart) {
    public boolean onlyApart() {
        return apart && !shared;
    }
}
