package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The server that wrote the last fence, and that fence's instant.
 *
 * @param url empty before the first fence, after a hand-over, and while the table rests
 * @param resting its last sequencer left it with nothing to do, so no server takes it until there is
 * @param sourceMark a resting table has nothing to follow while its source has this mark
 */
public record Leader(
        String url,
        long epoch,
        boolean resting,
        @Nullable Takeover lastTakeover,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sourceMark) {
    /**
     * One sequencer's place going to the next.
     *
     * @param to empty until a server has taken up a hand-over
     * @param handedOver false if the old sequencer fell silent
     */
    public record Takeover(long timeMillis, String from, String to, boolean handedOver) {}

    public Leader(String url, long epoch) {
        this(url, epoch, false, null, null);
    }

    /** Whether the table gets a sequencer only when one is needed. */
    public boolean asleep() {
        return resting || epoch == 0;
    }

    public Leader succeededBy(String next, long instant, long timeMillis) {
        Takeover takeover = lastTakeover;
        if (!url.isEmpty()) {
            takeover = new Takeover(timeMillis, url, next, next.isEmpty());
        } else if (takeover != null && takeover.to().isEmpty()) {
            takeover = new Takeover(timeMillis, takeover.from(), next, true);
        }
        return new Leader(next, instant, false, takeover, null);
    }
}
