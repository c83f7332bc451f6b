package io.tidemark.node.local;

import java.util.List;

/**
 * One process of a local cluster, as {@code cluster.json} lists it.
 *
 * @param role {@code server} or {@code worker}
 * @param command starts it again at the same URL, whatever became of its {@code dir}
 */
public record LocalNode(String name, String role, String url, long pid, String dir, List<String> command) {
    static final String SERVER = "server";
    static final String WORKER = "worker";

    LocalNode withPid(long newPid) {
        return new LocalNode(name, role, url, newPid, dir, command);
    }
}
