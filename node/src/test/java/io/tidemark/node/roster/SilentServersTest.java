package io.tidemark.node.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentServersTest {
    private static final List<String> BOTH = List.of("live", "silent");
    private static final List<String> LIVE = List.of("live");

    private final SilentServers servers = new SilentServers();

    @Test
    void onlyAnUnbrokenSilenceRemovesAServer() {
        assertThat(removedIn(SilentServers.ROUNDS_UNTIL_DEAD - 1, BOTH, LIVE)).isEmpty();
        assertThat(removedIn(1, BOTH, BOTH)).isEmpty();
        assertThat(removedIn(SilentServers.ROUNDS_UNTIL_DEAD - 1, BOTH, LIVE)).isEmpty();

        assertThat(removedIn(1, BOTH, LIVE)).containsExactly("silent");
    }

    @Test
    void oneThatEntersItselfAgainIsLeftAloneForLong() {
        assertThat(removedIn(SilentServers.ROUNDS_UNTIL_DEAD, BOTH, LIVE)).containsExactly("silent");
        assertThat(removedIn(20, LIVE, LIVE)).isEmpty();

        assertThat(removedIn(SilentServers.ROUNDS_UNTIL_DEAD_AGAIN - 1, BOTH, LIVE))
                .isEmpty();
        assertThat(removedIn(1, BOTH, LIVE)).containsExactly("silent");
    }

    private List<String> removedIn(int rounds, List<String> listed, List<String> heard) {
        return IntStream.range(0, rounds)
                .boxed()
                .flatMap(_ -> servers.afterARound(listed, heard).stream())
                .toList();
    }
}
