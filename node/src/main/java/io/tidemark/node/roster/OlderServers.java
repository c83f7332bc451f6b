package io.tidemark.node.roster;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.identity.PeerIntroductions;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps a node from starting beside servers that run below {@link FeatureLevel#LEAST}, whose tables it would take and raise for good. */
public final class OlderServers {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Pattern AGREED = Pattern.compile("(?m)^tidemark_feature_level_agreed(?:\\{.*})? ([0-9]+)");

    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final ServerDirectory directory;
    private final PeerIntroductions ofAnyRelease;

    public OlderServers(HttpTransport transport, Scheduler scheduler, ObjectStore store, Proofs proofs) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.directory = new ServerDirectory(store);
        this.ofAnyRelease = new PeerIntroductions(proofs, transport::introduceToAnyRelease, scheduler);
    }

    /** Call it before the node enters the directory, takes a task or touches a table. */
    public void requireNone() {
        List<String> urls = directory.urls();
        scheduler.map(urls, Math.max(1, urls.size()), url -> {
            // A copy of a store lists the servers of its original.
            if (runsBelowLeast(url) && !ofAnyRelease.isStranger(url)) {
                throw ErrorCode.REFUSED.error("Cannot start: the server at " + url + " runs below feature level "
                        + FeatureLevel.LEAST + ". " + FeatureLevel.STEP_TO_LEAST);
            }
            return url;
        });
    }

    private boolean runsBelowLeast(String url) {
        OptionalInt newest = transport.newestLevelOf(url);
        return newest.isPresent()
                && (newest.getAsInt() == FeatureLevel.LEAST ? isHeldDown(url) : newest.getAsInt() < FeatureLevel.LEAST);
    }

    /** Release 0.5.0 can agree on less than it reads, and only its metrics tell. */
    private boolean isHeldDown(String url) {
        try {
            Matcher agreed =
                    AGREED.matcher(new String(transport.get(url, "/metrics", TIMEOUT), StandardCharsets.UTF_8));
            return agreed.find() && Integer.parseInt(agreed.group(1)) < FeatureLevel.LEAST;
        } catch (TidemarkException stoppedMeanwhile) {
            return false;
        }
    }
}
