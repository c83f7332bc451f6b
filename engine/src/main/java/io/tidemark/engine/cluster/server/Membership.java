package io.tidemark.engine.cluster.server;

import io.tidemark.core.Cpus;
import io.tidemark.core.FeatureLevel;
import java.util.List;
import java.util.Map;

/** What a server has heard of the other nodes. It may be out of date, which costs only time. */
public interface Membership {
    /** A server that knows of no others takes any table that needs one, and uses the newest feature level. */
    Membership UNKNOWN = new Membership() {};

    /** The URLs of the servers that answer. */
    default List<String> liveServers() {
        return List.of();
    }

    /** The least heap that any server has. */
    default long smallestServerHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    /** By the nodes' names, where they have told. */
    default Map<String, Cpus> cpus() {
        return Map.of();
    }

    /** By the nodes' names. */
    default Map<String, Long> heapBytes() {
        return Map.of();
    }

    /** The highest feature level that this node can read. */
    default int readableLevel() {
        return FeatureLevel.NEWEST;
    }

    /** The highest feature level that every node can read. */
    default int agreedLevel() {
        return readableLevel();
    }
}
