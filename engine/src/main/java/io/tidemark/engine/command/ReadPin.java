package io.tidemark.engine.command;

import io.tidemark.core.Since;

/** The commands with which a long read keeps cleanup away from its objects. */
public final class ReadPin {
    private ReadPin() {}

    public record Take() implements Command {
        @Override
        public long run(Leadership leader) {
            return leader.readPins().take();
        }
    }

    public record Renew(long pin) implements Command {
        @Override
        public long run(Leadership leader) {
            leader.readPins().renew(pin);
            return pin;
        }
    }

    /** Renews the pin of a read that uses no state after this instant. */
    @Since(RenewUpTo.FEATURE_LEVEL)
    public record RenewUpTo(long pin, long lastInstant) implements Command {
        public static final int FEATURE_LEVEL = 6;

        @Override
        public long run(Leadership leader) {
            leader.readPins().renew(pin);
            leader.readPins().limit(pin, lastInstant);
            return pin;
        }
    }

    public record End(long pin) implements Command {
        @Override
        public long run(Leadership leader) {
            leader.readPins().end(pin);
            return pin;
        }
    }
}
