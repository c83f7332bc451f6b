package io.tidemark.engine.pace;

import io.tidemark.engine.task.Lane;

/** The {@link Load} a second that one task of each lane may put on the store. It may be infinite. */
public record Pace(double quick, double upkeep, double build) {
    public static final Pace UNLIMITED =
            new Pace(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    private static final double NOTABLE_RATIO = 1.25;

    public double of(Lane lane) {
        return switch (lane) {
            case QUICK -> quick;
            case UPKEEP -> upkeep;
            case BUILD -> build;
        };
    }

    public boolean differsNotably(Pace other, Lane lane) {
        return Math.max(of(lane), other.of(lane)) > NOTABLE_RATIO * Math.min(of(lane), other.of(lane));
    }
}
