package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import java.time.Duration;

/** Spaces store traffic evenly, in order of arrival, at a rate that may change while callers wait. */
final class Spacing {
    /** Sleeps overshoot by about a millisecond, which must not be lost to the caller. */
    private static final double BURST_SECONDS = 0.005;

    private static final double LONGEST_SLEEP_SECONDS = 0.1;

    private final Scheduler scheduler;
    private final HeldShare held = new HeldShare();
    private double rate = Double.POSITIVE_INFINITY;
    private double asked;
    private double granted;
    private long grantedNanos;

    Spacing(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.grantedNanos = scheduler.nanoTime();
    }

    synchronized void setRate(double newRate) {
        grant();
        rate = newRate;
    }

    synchronized boolean limited() {
        return Double.isFinite(rate);
    }

    synchronized double heldShare() {
        grant();
        return held.value();
    }

    /** Returns when all earlier load has had its time. */
    void pay(double load) {
        double turn = charge(load);
        for (double wait = secondsUntil(turn); wait > 0; wait = secondsUntil(turn)) {
            scheduler.sleep(Duration.ofNanos((long) Math.ceil(Math.min(wait, LONGEST_SLEEP_SECONDS) * 1e9)));
        }
    }

    /** Adds load without waiting, and returns its place in the queue. */
    synchronized double charge(double load) {
        grant();
        asked += load;
        return asked - load;
    }

    private synchronized double secondsUntil(double turn) {
        grant();
        return (turn - granted) / rate - BURST_SECONDS;
    }

    private void grant() {
        long now = scheduler.nanoTime();
        double seconds = (now - grantedNanos) / 1e9;
        double neededSeconds = (asked - granted) / rate;
        double heldSeconds = Math.min(seconds, neededSeconds);
        held.pass(heldSeconds, seconds - heldSeconds);
        granted = seconds >= neededSeconds ? asked : granted + seconds * rate;
        grantedNanos = now;
    }
}
