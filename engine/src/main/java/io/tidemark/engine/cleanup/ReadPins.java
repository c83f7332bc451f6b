package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.state.Pin;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Pins that long reads hold from any server. One that is not renewed ends, so a dead reader cannot stop cleanup. */
public final class ReadPins {
    public static final Duration LEASE = Duration.ofSeconds(15);

    /** For a job that may go on to later states. */
    public static final long ANY_INSTANT = Long.MAX_VALUE;

    private final Term term;
    private final Map<Long, Long> lastInstants = new ConcurrentHashMap<>();
    private final Map<Long, Long> renewedNanos = new ConcurrentHashMap<>();

    public ReadPins(Term term) {
        this.term = term;
    }

    /** Gives the readers that an earlier sequencer had a whole lease to find this one. */
    public void start() {
        term.state().pins().values().stream()
                .filter(pin -> pin.kind() == Pin.Kind.LEASED)
                .forEach(pin -> watch(pin.id()));
    }

    public long take() {
        long pin = term.record(new PinTaken(Pin.Kind.LEASED)).instant();
        watch(pin);
        return pin;
    }

    private void watch(long pin) {
        renewedNanos.put(pin, term.scheduler().nanoTime());
        term.lifetime()
                .repeatWhile(() -> renewedNanos.containsKey(pin), "Watching pin " + pin, LEASE.dividedBy(3), () -> {
                    Long renewed = renewedNanos.get(pin);
                    if (renewed != null && term.scheduler().since(renewed).compareTo(LEASE) > 0) {
                        end(pin);
                    }
                });
    }

    public void renew(long pin) {
        renewedNanos.replace(pin, term.scheduler().nanoTime());
    }

    /** The pin's read will use no later state. Each renewal repeats that, since only this term knows it. */
    public void limit(long pin, long lastInstant) {
        if (lastInstants.put(pin, lastInstant) == null) {
            term.changes().raise();
        }
        lastInstants.keySet().retainAll(renewedNanos.keySet());
    }

    /** Of the states that a pin's job reads. It also keeps its scratch under no later one. */
    long lastInstantOf(Pin pin) {
        return pin.kind().readsOnlyItsSnapshot() ? pin.id() : lastInstants.getOrDefault(pin.id(), ANY_INSTANT);
    }

    public void end(long pin) {
        if (renewedNanos.remove(pin) != null) {
            term.record(new PinEnded(pin));
        }
    }
}
