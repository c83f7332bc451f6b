package io.tidemark.node.http;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of a message between nodes: the newest {@link FeatureLevel} of its sender. Nodes from {@link FeatureLevel#LEAST} on can talk,
 * because a level's additions are left out until a table uses them. Both ends check it before they decode anything.
 */
final class Protocol {
    static final String HEADER = "Tidemark-Level";
    static final String VERSION = Integer.toString(FeatureLevel.NEWEST);

    private static final Pattern LEVEL = Pattern.compile("[0-9]{1,9}");
    private static final Logger LOG = LoggerFactory.getLogger(Protocol.class);
    private static final Set<String> WARNED_OF = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(1024)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Boolean>build()
            .asMap());

    private Protocol() {}

    /** It also logs, because nodes repeat their calls quietly. */
    static void check(Optional<String> version, String peer) {
        check(version, peer, ErrorCode.UNAVAILABLE);
    }

    static void check(Optional<String> version, String peer, ErrorCode refusal) {
        if (version.filter(level -> LEVEL.matcher(level).matches() && Integer.parseInt(level) >= FeatureLevel.LEAST)
                .isPresent()) {
            return;
        }
        String problem = "The node at " + peer
                + " runs another version of Tidemark, from before 0.4.0. Upgrade the cluster to 0.4.0 first, or stop all its old nodes before you start a new one.";
        if (WARNED_OF.add(peer)) {
            LOG.warn("{}", problem);
        }
        throw refusal.error(problem);
    }
}
