package io.tidemark.timeline.log;

import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.terms.TermLog;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Says how far a numbered series of objects has come, since the loss of its newest leaves no gap. The name
 * {@code witness/SERIES/~N} is the whole entry. It is written only after object N, so it may lag but never leads.
 */
public final class Witness {
    /** In the main store, so that it also outlives a log store that goes back. */
    private static final String FOLDER = "witness/";

    /** The numbered log keeps its copies of slots here. */
    public static final String COPIES = "copies/";

    private static final int CERTAIN_FROM_LEVEL = 5;
    private static final int PARALLEL_LOGS = 16;
    private static final byte[] EMPTY = new Envelope("TMWT", 1).seal(new byte[0]);

    private final ObjectStore store;
    private final String folder;

    private Witness(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    static Witness of(ObjectStore store, String series) {
        return in(store, folderOf(series));
    }

    static Witness in(ObjectStore store, String folder) {
        return new Witness(store, folder);
    }

    public static String folderOf(String series) {
        return FOLDER + series + "/";
    }

    /** Whether this slot is stored only once its log's witness has an entry, so that having none is a loss too. */
    public static boolean precedes(Head head) {
        return head.state().header().level() >= CERTAIN_FROM_LEVEL
                && !head.state().header().dropped();
    }

    /**
     * On the operator's word, takes each log that has no witness or no origin for whole. A witness that is lost afterwards shows
     * again.
     */
    public static void beginWhereMissing(ObjectStore main, ObjectStore logs, Scheduler scheduler) {
        List<String> tables = logs.list(TableLog.FOLDER, Integer.MAX_VALUE).stream()
                .map(found -> found.location().split("/", 3))
                .filter(words -> words.length == 3)
                .map(words -> words[1])
                .distinct()
                .toList();
        scheduler.map(tables, PARALLEL_LOGS, tableId -> {
            new TermLog(logs, tableId).mendOrigin();
            Witness witness = of(main, tableId);
            if (witness.newest().isEmpty()) {
                witness.note(0);
            }
            return true;
        });
    }

    public String folder() {
        return folder;
    }

    public void note(long number) {
        store.putIfAbsent(folder + LogNames.countdown(number), EMPTY);
    }

    /** Zero for a series that only releases up to 0.3.0 have written. */
    long highest() {
        return newest().orElse(0);
    }

    /** A log's first entry is zero, and comes before its first slot. */
    OptionalLong newest() {
        return entries(1).mapToLong(LogNames::countedDown).max();
    }

    /** Cheaper than {@link #highest}, which is a listing. */
    public boolean has(long number) {
        return store.stat(folder + LogNames.countdown(number)).isPresent();
    }

    /** The highest entry always stays. */
    void forgetThrough(long number) {
        store.delete(entries(Integer.MAX_VALUE)
                .skip(1)
                .filter(entry -> LogNames.countedDown(entry) <= number)
                .toList());
    }

    /** For a log that has been cut after this slot. */
    void setBackTo(long number) {
        note(number);
        store.delete(store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(entry ->
                        (entry.startsWith(folder + COPIES) ? LogNames.number(entry) : LogNames.countedDown(entry))
                                > number)
                .toList());
    }

    /** The highest first. Copies are listed after all of them. */
    private Stream<String> entries(int limit) {
        return store.list(folder, limit).stream()
                .map(ObjectInfo::location)
                .filter(entry -> !entry.startsWith(folder + COPIES));
    }

    public boolean isNear() {
        return store.distance().near();
    }

    boolean sharesStoreWith(String otherFolder) {
        return rootOf(FOLDER).equals(rootOf(otherFolder));
    }

    private String rootOf(String key) {
        String uri = store.uriOf(key);
        return uri.substring(0, uri.length() - key.length());
    }
}
