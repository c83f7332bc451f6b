package io.tidemark.node.roster;

import io.tidemark.core.Cpus;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's say in when the feature level rises. */
public final class LevelOptions {
    @Option(
            names = "--feature-level",
            paramLabel = "N",
            description = "Hold the cluster's feature level down to this, so that an upgrade can be undone.")
    private @Nullable Integer held;

    @Option(
            names = "--level-delay-seconds",
            paramLabel = "N",
            description = "The level rises this long after the last older node was heard. Default: ${DEFAULT-VALUE}.")
    private long delaySeconds = 300;

    private int readable = FeatureLevel.NEWEST;

    /** Lets a test play a later release. */
    public void assumeReadable(int level) {
        readable = level;
    }

    public NodeHeader nodeHeader(Scheduler scheduler, String name, String serverUrl) {
        int level = Objects.requireNonNullElse(held, readable);
        if (level < FeatureLevel.LEAST || level > readable) {
            throw ErrorCode.INVALID.error("Invalid feature level " + level + ": this release has levels "
                    + FeatureLevel.LEAST + " to " + readable + ". Leave --feature-level out, or give one of those.");
        }
        return new NodeHeader(
                scheduler.uniqueName().substring(0, 8),
                level,
                NodeHeader.ownRelease(),
                name,
                serverUrl,
                Runtime.getRuntime().maxMemory(),
                Cpus.ofThisProcess().map(Cpus::mask).orElse(""));
    }

    public Roster roster(Scheduler scheduler, NodeHeader own) {
        if (delaySeconds < 1) {
            throw ErrorCode.INVALID.error("Invalid level delay " + delaySeconds + ": it must be at least 1 second");
        }
        return new Roster(scheduler, own, readable, Duration.ofSeconds(delaySeconds));
    }
}
