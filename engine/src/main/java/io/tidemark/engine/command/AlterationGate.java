package io.tidemark.engine.command;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.Term;
import java.util.function.LongSupplier;

/** Lets one alteration through at a time, and only from a sender that has seen all the earlier ones. */
public final class AlterationGate {
    private final Term term;
    private long lastAltered;
    private boolean busy;

    AlterationGate(Term term) {
        this.term = term;
        // An earlier sequencer may have altered the table at any instant before this one's fence.
        this.lastAltered = term.state().leader().epoch();
    }

    long admit(long seen, LongSupplier alteration) {
        enter(seen);
        try {
            return alteration.getAsLong();
        } finally {
            leave();
        }
    }

    private synchronized void enter(long seen) {
        if (busy || seen < lastAltered) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + term.state().name() + "' may have been altered since instant "
                    + seen + ". Look at it again, and repeat the request.");
        }
        busy = true;
    }

    private synchronized void leave() {
        lastAltered = term.state().instant();
        busy = false;
    }
}
