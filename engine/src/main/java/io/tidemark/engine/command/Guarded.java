package io.tidemark.engine.command;

/** One copy of an {@link Alteration}. It is void once the table has been altered after the instant that its sender saw. */
public record Guarded(long seen, SequencerRequest<Long> alteration) implements Command {
    @Override
    public long run(Leadership leader) {
        return leader.alterations().admit(seen, () -> alteration.answer(leader));
    }

    @Override
    public boolean repeatable() {
        return false;
    }
}
