package io.tidemark.simulation.world;

/** Sees every change to the store, in the step in which it happens. */
public interface StoreWatcher {
    void stored(String location, byte[] bytes);

    void deleting(String location);
}
