package io.tidemark.engine.command;

import io.tidemark.engine.settling.Settling;
import java.time.Duration;

/**
 * Settles the tail through an instant, for a read that is then cheaper. The reply is 0 if the reader had better not wait for that.
 *
 * @param atAnyCost also if it has to read the table's keys
 */
public record Settle(long through, boolean atAnyCost) implements Command {
    @Override
    public long run(Leadership leader) {
        Settling settling = leader.jobs().settling();
        if (leader.term().board().workers().isEmpty() || !(atAnyCost || settling.quick())) {
            return 0;
        }
        settling.catchUp(through);
        return through;
    }

    @Override
    public Duration timeout() {
        return atAnyCost ? Duration.ofHours(1) : Duration.ofSeconds(1);
    }

    @Override
    public boolean repeatable() {
        return atAnyCost;
    }
}
