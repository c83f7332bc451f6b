package io.tidemark.store;

/** Opens a cluster's stores as its first node does, once the main folder has been marked. */
final class Marked {
    private Marked() {}

    static ClusterStore open(StoreConfig config) {
        FolderMark.allowCluster(config.main());
        return Stores.open(config);
    }
}
