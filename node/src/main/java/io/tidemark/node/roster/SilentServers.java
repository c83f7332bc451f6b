package io.tidemark.node.roster;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which entries of the directory are those of servers that died without leaving. Time is counted in rounds of greetings, so
 * that a pause of this process is no silence.
 */
final class SilentServers {
    static final int ROUNDS_UNTIL_DEAD = 45;

    /** A server that enters itself again is alive, and only cut off from this one. */
    static final int ROUNDS_UNTIL_DEAD_AGAIN = 3600;

    private static final int ROUNDS_TO_ENTER_AGAIN = 60;

    private final Map<String, Integer> silentRounds = new HashMap<>();
    private final Map<String, Long> lastListed = new HashMap<>();
    private long round;

    /** Returns the servers to take out of the directory now. */
    List<String> afterARound(List<String> listed, Collection<String> heard) {
        round++;
        listed.forEach(url -> lastListed.put(url, round));
        lastListed.values().removeIf(last -> round - last > ROUNDS_TO_ENTER_AGAIN);
        silentRounds.keySet().removeIf(url -> heard.contains(url) || !lastListed.containsKey(url));
        List<String> silent =
                listed.stream().filter(url -> !heard.contains(url)).toList();
        silent.forEach(url -> silentRounds.merge(url, 1, Integer::sum));
        return silent.stream()
                .filter(url -> silentRounds.getOrDefault(url, 0) % ROUNDS_UNTIL_DEAD_AGAIN == ROUNDS_UNTIL_DEAD)
                .toList();
    }
}
