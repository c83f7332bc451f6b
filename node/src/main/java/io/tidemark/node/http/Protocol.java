package io.tidemark.node.http;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The version of the messages between nodes. Both ends check it before they decode anything. */
final class Protocol {
    static final String HEADER = "Tidemark-Protocol";
    /** Raise it in a release that changes a message, a command or a task. 0.1.0 sends none. */
    static final String VERSION = "3";

    private static final Logger LOG = LoggerFactory.getLogger(Protocol.class);
    private static final Set<String> WARNED_OF = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(1024)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Boolean>build()
            .asMap());

    private Protocol() {}

    /** It also logs, because nodes repeat their calls quietly. */
    static void check(Optional<String> version, String peer) {
        if (version.equals(Optional.of(VERSION))) {
            return;
        }
        String problem = "The node at " + peer + " runs another version of Tidemark: it speaks protocol "
                + version.orElse("1") + ", not " + VERSION + ". Run the same version on every node.";
        if (WARNED_OF.add(peer)) {
            LOG.warn("{}", problem);
        }
        throw ErrorCode.UNAVAILABLE.error(problem);
    }
}
