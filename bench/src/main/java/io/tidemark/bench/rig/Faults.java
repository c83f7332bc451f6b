package io.tidemark.bench.rig;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.util.List;
import java.util.function.Consumer;

/** Kills and restarts the nodes of a local cluster, by name. */
public final class Faults {
    private final LocalCluster cluster;
    private final Scheduler scheduler;

    Faults(LocalCluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    public List<String> servers() {
        return cluster.servers().stream().map(LocalNode::name).toList();
    }

    public List<String> workers() {
        return cluster.workers().stream().map(LocalNode::name).toList();
    }

    public String nodeAt(String url) {
        return cluster.nodes().stream()
                .filter(node -> node.url().equals(url))
                .findFirst()
                .orElseThrow(() -> ErrorCode.NOT_FOUND.error("The cluster has no node at " + url))
                .name();
    }

    public void kill(List<String> names) {
        atOnce(names, cluster::kill);
    }

    public void restart(List<String> names) {
        atOnce(names, cluster::restart);
    }

    public void restartServersInTurn() {
        servers().forEach(cluster::restart);
    }

    private void atOnce(List<String> names, Consumer<String> action) {
        scheduler.map(names, names.size(), name -> {
            action.accept(name);
            return name;
        });
    }
}
