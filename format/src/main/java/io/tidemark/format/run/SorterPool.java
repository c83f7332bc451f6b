package io.tidemark.format.run;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps sorters between tasks. Touching fresh memory can cost a virtual machine more than sorting what goes in it. The
 * collector may take idle sorters back.
 */
final class SorterPool {
    private final Deque<SoftReference<EntrySorter>> idle = new ArrayDeque<>();
    private @Nullable Layout idleLayout;

    synchronized EntrySorter take(Layout layout) {
        while (layout == idleLayout && !idle.isEmpty()) {
            EntrySorter sorter = idle.pop().get();
            if (sorter != null) {
                return sorter;
            }
        }
        return EntrySorter.of(layout);
    }

    /** Takes a drained sorter. Those of another layout are let go, so the pool never outgrows the tasks. */
    synchronized void giveBack(Layout layout, EntrySorter sorter) {
        if (layout != idleLayout) {
            idle.clear();
            idleLayout = layout;
        }
        idle.push(new SoftReference<>(sorter));
    }
}
