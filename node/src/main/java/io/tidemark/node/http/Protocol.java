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
 * The version of a message between nodes: the newest {@link FeatureLevel} of its sender. Nodes of any two levels can talk,
 * because a level's additions are left out until a table uses them. Both ends check it before they decode anything.
 */
final class Protocol {
    static final String HEADER = "Tidemark-Level";
    static final String VERSION = Integer.toString(FeatureLevel.NEWEST);

    private static final Pattern LEVEL = Pattern.compile("[1-9][0-9]*");
    private static final Logger LOG = LoggerFactory.getLogger(Protocol.class);
    private static final Set<String> WARNED_OF = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(1024)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Boolean>build()
            .asMap());

    private Protocol() {}

    /** It also logs, because nodes repeat their calls quietly. */
    static void check(Optional<String> version, String peer) {
        if (version.filter(level -> LEVEL.matcher(level).matches()).isPresent()) {
            return;
        }
        String problem = "The node at " + peer
                + " runs another version of Tidemark, from before feature levels. Stop it and upgrade it.";
        if (WARNED_OF.add(peer)) {
            LOG.warn("{}", problem);
        }
        throw ErrorCode.UNAVAILABLE.error(problem);
    }
}
