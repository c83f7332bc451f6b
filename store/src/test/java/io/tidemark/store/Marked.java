package io.tidemark.store;

/** Opens a cluster's stores as its first node does, once its folders have been marked. */
final class Marked {
    private Marked() {}

    static ClusterStore open(StoreConfig config) {
        FolderMark.allowCluster(config);
        return Stores.open(config);
    }
}
