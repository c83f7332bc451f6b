package io.tidemark.engine.cluster.server;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.FreshHashes;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;
import java.util.List;

/** Gets the hashes of new commits from a table's sequencer, which had to read them before it could commit. */
record SequencersHashes(Host host, Timeline timeline) implements FreshHashes {
    /** Lookups wait this long, once, for a sequencer that has just frozen. */
    private static final Duration TIMEOUT = Duration.ofMillis(200);

    @Override
    public List<byte[]> sectionsOf(List<KeysRef> keySets) {
        if (host.node().store().distance().near()) {
            return NONE.sectionsOf(keySets);
        }
        String url = timeline.known().state().leader().url();
        if (url.isEmpty() || url.equals(host.url())) {
            return host.hashes().sectionsOf(keySets);
        }
        try {
            return host.node()
                    .scheduler()
                    .blocking(() -> new Message.AskHashes(keySets)
                            .send(host.node().transport(), url, TIMEOUT, Message.Hashes.class))
                    .sections();
        } catch (TidemarkException silent) {
            return NONE.sectionsOf(keySets);
        }
    }
}
