package io.tidemark.engine.command;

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

    public record End(long pin) implements Command {
        @Override
        public long run(Leadership leader) {
            leader.readPins().end(pin);
            return pin;
        }
    }
}
