package io.tidemark.engine.cluster.server;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.rpc.Message;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.ComingPart;
import io.tidemark.format.tail.ComingParts;
import io.tidemark.format.tail.FreshHashes;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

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

    @Override
    public Optional<ComingPart.Some> partsAfter(long number) {
        TableState state = timeline.known().state();
        String url = state.leader().url();
        if (url.isEmpty() || !host.lifetime().alive()) {

            return Optional.empty();
        }
        try {
            return Optional.of(
                    url.equals(host.url())
                            ? host.hashes().coming().after(state.id(), number)
                            : new Message.AskParts(state.id(), number)
                                    .send(
                                            host.node().transport(),
                                            url,
                                            ComingParts.LONGEST_WAIT.multipliedBy(2),
                                            ComingPart.Some.class));
        } catch (TidemarkException silent) {
            return Optional.empty();
        }
    }
}
