package io.tidemark.timeline.log.numbered;

import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.RequestRepeater;
import io.tidemark.timeline.log.SlotWriter;
import io.tidemark.timeline.log.terms.TermLog;
import java.util.Optional;

/**
 * Writes numbered slots up to the seal, which is the first with a head {@linkplain Head#byTerms by terms}, and then the first term.
 * The seal is won as any numbered slot is, so no old writer gets past it, and its level stops old readers.
 */
final class SealingWriter implements SlotWriter {
    private final SlotWriter numbered;
    private final SlotWriter firstTerm;
    private final TermLog terms;
    private final RequestRepeater repeater;

    SealingWriter(SlotWriter numbered, SlotWriter firstTerm, TermLog terms, RequestRepeater repeater) {
        this.numbered = numbered;
        this.firstTerm = firstTerm;
        this.terms = terms;
        this.repeater = repeater;
    }

    @Override
    public Optional<Head> succeed(Head end, boolean restored) {
        return numbered.succeed(end, restored);
    }

    @Override
    public boolean write(Head before, Head next, byte[] bytes) {
        if (before.byTerms()) {
            return firstTerm.write(before, next, bytes);
        }
        return (!next.byTerms() || storeOrigin()) && numbered.write(before, next, bytes);
    }

    /** Before the seal, so that no successor has to write it into a bucket that it cannot tell from a blank one. */
    private boolean storeOrigin() {
        return repeater.promptly(() -> {
            terms.putsOfOrigin().forEach(Runnable::run);
            return Optional.of(true).filter(_ -> terms.hasOrigin());
        });
    }

    @Override
    public boolean open(Head head) {
        return !head.byTerms() || firstTerm.open(head);
    }

    @Override
    public boolean cut(Head head) {
        return !head.byTerms() || firstTerm.cut(head);
    }

    @Override
    public Optional<String> term() {
        return firstTerm.term();
    }

    @Override
    public void lookAhead(Head head) {
        if (!head.byTerms()) {
            numbered.lookAhead(head);
        }
    }
}
