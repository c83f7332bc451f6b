package io.tidemark.node.http;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.OptionalInt;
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
        if (parse(version).orElse(0) >= FeatureLevel.LEAST) {
            return;
        }
        String problem =
                "The node at " + peer + " runs a release of Tidemark from before 0.5.0. " + FeatureLevel.STEP_TO_LEAST;
        if (WARNED_OF.add(peer)) {
            LOG.warn("{}", problem);
        }
        throw ErrorCode.UNAVAILABLE.error(problem);
    }

    static OptionalInt parse(Optional<String> version) {
        return version.stream()
                .filter(LEVEL.asMatchPredicate())
                .mapToInt(Integer::parseInt)
                .findAny();
    }
}
