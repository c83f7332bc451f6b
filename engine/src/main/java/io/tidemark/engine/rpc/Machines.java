package io.tidemark.engine.rpc;

import io.tidemark.core.Loopback;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells from their addresses which nodes share a machine. */
public final class Machines {
    private Machines() {}

    /** Of a server, and a worker that reaches it. */
    public static boolean areOne(String serverUrl, @Nullable String workerUrl) {
        return onLoopback(serverUrl) || (workerUrl != null && Objects.equals(hostOf(workerUrl), hostOf(serverUrl)));
    }

    public static boolean onLoopback(String url) {
        return Loopback.isHost(hostOf(url));
    }

    private static @Nullable String hostOf(String url) {
        return URI.create(url).getHost();
    }
}
