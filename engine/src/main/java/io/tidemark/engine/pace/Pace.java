package io.tidemark.engine.pace;

import io.tidemark.engine.task.Lane;

/**
 * The {@link Load} a second that one task of each lane may put on the stores. It may be infinite.
 *
 * @param apart what any task may put on stores apart from ingest, if that is more than its lane's pace
 */
public record Pace(double quick, double upkeep, double build, double apart) {
    public static final Pace UNLIMITED = new Pace(
            Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    private static final double NOTABLE_RATIO = 1.25;

    public double of(Lane lane) {
        return switch (lane) {
            case QUICK -> quick;
            case UPKEEP -> upkeep;
            case BUILD -> build;
        };
    }

    public double apartOf(Lane lane) {
        return Math.max(apart, of(lane));
    }

    public boolean differsNotably(Pace other, Lane lane) {
        return differNotably(of(lane), other.of(lane)) || differNotably(apartOf(lane), other.apartOf(lane));
    }

    private static boolean differNotably(double one, double other) {
        return Math.max(one, other) > NOTABLE_RATIO * Math.min(one, other);
    }
}
