package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.timeline.state.TableState;

/** Only in logs of version 0.1.0: a copy of some commits' keys, which is no longer read. */
@JsonIgnoreProperties("pack")
public record KeysPacked(long pin) implements Change {
    @Override
    public Verdict decide(TableState state) {
        throw new UnsupportedOperationException("It is only replayed");
    }

    @Override
    public void apply(Draft draft) {}
}
