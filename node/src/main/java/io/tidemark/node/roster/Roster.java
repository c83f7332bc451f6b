package io.tidemark.node.roster;

import io.tidemark.core.Cpus;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Membership;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The nodes that have called this server. Workers poll every server, and servers greet each other, so that is all of them.
 * No answer depends on it: a node that it missed stops at the first record that it cannot read.
 */
public final class Roster implements Membership {
    private static final Duration SILENCE = Duration.ofSeconds(4);
    private static final Duration GONE_REMEMBERED_FOR = Duration.ofDays(1);
    private static final Duration EXPECTED_BACK_FOR = Duration.ofMinutes(10);
    private static final int MOST_GONE = 1000;

    /** One life of a node. The times are this server's. */
    public record Member(NodeHeader nodeHeader, long firstHeardMillis, long lastHeardMillis, long lastHeardNanos) {}

    private final Scheduler clock;
    private final NodeHeader own;
    private final int readableLevel;
    private final Duration levelDelay;
    private final Map<String, Member> byHeader = new ConcurrentHashMap<>();
    private long listeningSinceNanos;
    private volatile long reviewedNanos;
    private int highestAgreed = FeatureLevel.LEAST;
    private volatile int agreedLevel = FeatureLevel.LEAST;
    private volatile long smallestServerHeapBytes = Runtime.getRuntime().maxMemory();
    private volatile List<String> liveServers = List.of();
    private volatile Map<String, Cpus> cpus = Map.of();
    private volatile Map<String, Long> heapBytes = Map.of();

    /** @param levelDelay how long a silent node still holds the level down, and so how long a server listens before it raises it */
    Roster(Scheduler clock, NodeHeader own, int readableLevel, Duration levelDelay) {
        this.clock = clock;
        this.own = own;
        this.readableLevel = readableLevel;
        this.levelDelay = levelDelay;
        this.reviewedNanos = clock.nanoTime();
        this.listeningSinceNanos = reviewedNanos;
    }

    /** Returns whether this is a server that is new here. */
    boolean heard(String header) {
        Member known = byHeader.get(header);
        long now = clock.nowMillis();
        NodeHeader nodeHeader = known == null ? NodeHeader.parse(header) : known.nodeHeader();
        byHeader.put(
                header, new Member(nodeHeader, known == null ? now : known.firstHeardMillis(), now, clock.nanoTime()));
        boolean newServer = known == null && nodeHeader.serves();
        if (newServer || levelOf(nodeHeader) < agreedLevel) {
            review();
        }
        return newServer;
    }

    /** Called about once a second. */
    synchronized void review() {
        // A server that was frozen has heard nobody meanwhile, which says nothing of them.
        if (clock.since(reviewedNanos).compareTo(SILENCE) > 0) {
            listeningSinceNanos = clock.nanoTime();
        }
        reviewedNanos = clock.nanoTime();
        List<Member> gone = gone();
        for (int i = 0; i < gone.size(); i++) {
            if (i >= MOST_GONE || silence(gone.get(i)).compareTo(GONE_REMEMBERED_FOR) > 0) {
                byHeader.values().remove(gone.get(i));
            }
        }
        liveServers = present().stream()
                .map(Member::nodeHeader)
                .filter(NodeHeader::serves)
                .map(NodeHeader::serverUrl)
                .toList();
        cpus = present().stream()
                .map(Member::nodeHeader)
                .flatMap(node -> Cpus.parse(node.cpus()).map(known -> Map.entry(node.name(), known)).stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (one, _) -> one));
        heapBytes = present().stream()
                .map(Member::nodeHeader)
                .collect(Collectors.toMap(NodeHeader::name, NodeHeader::heapBytes, Math::min));
        boolean listened = clock.since(listeningSinceNanos).compareTo(levelDelay) >= 0;
        smallestServerHeapBytes = present().stream()
                .map(Member::nodeHeader)
                .filter(NodeHeader::serves)
                .mapToLong(NodeHeader::heapBytes)
                .reduce(Runtime.getRuntime().maxMemory(), Math::min);
        agreedLevel = listened ? lowestLevelHeard() : Math.min(highestAgreed, lowestLevelHeard());
        highestAgreed = Math.max(highestAgreed, agreedLevel);
    }

    @Override
    public long smallestServerHeapBytes() {
        return smallestServerHeapBytes;
    }

    @Override
    public Map<String, Cpus> cpus() {
        return cpus;
    }

    @Override
    public Map<String, Long> heapBytes() {
        return heapBytes;
    }

    private int lowestLevelHeard() {
        return byHeader.values().stream()
                .filter(member -> isPresent(member) || silence(member).compareTo(levelDelay) < 0)
                .mapToInt(member -> levelOf(member.nodeHeader()))
                .reduce(own.level(), Math::min);
    }

    /** A node of release 0.5.0 may ask for less, but can read as much. */
    private static int levelOf(NodeHeader node) {
        return Math.max(FeatureLevel.LEAST, node.level());
    }

    /** Takes a level that the store's nodes have agreed on before. */
    synchronized void startAt(int level) {
        highestAgreed = level;
        review();
    }

    boolean isOwn(String serverUrl) {
        return serverUrl.equals(own.serverUrl());
    }

    int ownLevel() {
        return own.level();
    }

    public List<Member> present() {
        return byHeader.values().stream().filter(this::isPresent).toList();
    }

    /** Those that have fallen silent, the latest first. */
    public List<Member> gone() {
        return byHeader.values().stream()
                .filter(member -> !isPresent(member))
                .sorted(Comparator.comparingLong(Member::lastHeardNanos).reversed())
                .toList();
    }

    /** When a server last came to count as gone. */
    public OptionalLong lastServerLossMillis() {
        return gone().stream()
                .filter(member -> member.nodeHeader().serves())
                .mapToLong(member -> member.lastHeardMillis() + SILENCE.toMillis())
                .max();
    }

    public List<String> otherServers() {
        return liveServers.stream()
                .distinct()
                .filter(url -> !url.equals(own.serverUrl()))
                .toList();
    }

    /** Whether a server still belongs to the cluster: it was heard lately, and none at a new address has joined since. */
    public boolean expects(String serverUrl) {
        Map<String, List<Member>> lives = byHeader.values().stream()
                .filter(member -> member.nodeHeader().serves())
                .collect(Collectors.groupingBy(member -> member.nodeHeader().serverUrl()));
        return lives.getOrDefault(serverUrl, List.of()).stream()
                .anyMatch(last -> isPresent(last)
                        || (silence(last).compareTo(EXPECTED_BACK_FOR) < 0
                                && lives.values().stream()
                                        .noneMatch(other -> other.stream()
                                                .allMatch(life -> life.firstHeardMillis() > last.lastHeardMillis()))));
    }

    @Override
    public List<String> liveServers() {
        return liveServers;
    }

    @Override
    public int readableLevel() {
        return readableLevel;
    }

    @Override
    public int agreedLevel() {
        return agreedLevel;
    }

    private boolean isPresent(Member member) {
        return silence(member).compareTo(SILENCE) < 0;
    }

    private Duration silence(Member member) {
        return clock.since(member.lastHeardNanos());
    }
}
