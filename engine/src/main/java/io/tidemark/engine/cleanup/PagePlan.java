package io.tidemark.engine.cleanup;

import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.FileSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the ranges of ids that are worth packing into a page each. It looks at pages and loose files, and at no other. */
final class PagePlan {
    /** A loose file takes over ten times the heap of a packed one. */
    private static final int FILES_PER_LOOSE_FILE = 64;

    private static final int FILES_PER_EXPIRED_FILE = 8;

    record Range(long fromId, long toId) {}

    private final int pageFiles;
    private final boolean erasing;
    private final List<Range> chosen = new ArrayList<>();
    private long fromId;
    private long toId;
    private int files;
    private int pages;
    private int loose;
    private int expired;

    private PagePlan(int pageFiles, boolean erasing) {
        this.pageFiles = pageFiles;
        this.erasing = erasing;
    }

    /** @param erasing also takes each page that has any expired file */
    static List<Range> of(FileSet set, int pageFiles, boolean erasing) {
        PagePlan plan = new PagePlan(pageFiles, erasing);
        Deque<Long> looseIds = new ArrayDeque<>(set.loose().keySet());
        for (FilePage page : set.pages().values()) {
            while (!looseIds.isEmpty() && looseIds.getFirst() < page.firstId()) {
                plan.addLoose(looseIds.remove());
            }
            plan.add(page.firstId(), page.endId(), page.remaining());
            plan.pages++;
            plan.expired += page.expired().size();
            for (; !looseIds.isEmpty() && looseIds.getFirst() < page.endId(); looseIds.remove()) {
                plan.loose++;
            }
        }
        // The newest files soon change, so a page's worth stays loose, and the others wait until they fill one.
        if (looseIds.size() >= 2 * pageFiles) {
            do {
                int room = plan.files < pageFiles ? pageFiles - plan.files : pageFiles;
                IntStream.range(0, room).forEach(_ -> plan.addLoose(looseIds.remove()));
            } while (looseIds.size() >= 2 * pageFiles);
        }
        plan.endRange();
        return plan.chosen;
    }

    private void addLoose(long id) {
        add(id, id + 1, 1);
        loose++;
    }

    private void add(long firstId, long endId, int count) {
        if (files + count > pageFiles) {
            endRange();
        }
        fromId = files == 0 ? firstId : fromId;
        toId = endId;
        files += count;
    }

    private void endRange() {
        if (pages > 1
                || loose * FILES_PER_LOOSE_FILE >= pageFiles
                || (expired > 0 && (erasing || expired * FILES_PER_EXPIRED_FILE >= files))) {
            chosen.add(new Range(fromId, toId));
        }
        files = 0;
        pages = 0;
        loose = 0;
        expired = 0;
    }
}
