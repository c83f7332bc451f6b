package io.tidemark.engine.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.CommitCopies;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.PartToken;
import io.tidemark.timeline.state.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A commit whose caller also hears whether its own contents went in. Only the sequencer can tell with no wait. */
public record ReportedCommit(Commit commit) implements SequencerRequest<ReportedCommit.Report> {
    /** @param repeated the request id had committed other parts or files, so these were left out */
    public record Report(long instant, boolean repeated) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Report decode(long signed) {
            return new Report(Math.abs(signed), signed < 0);
        }

        /** It travels as one number, whose sign carries the rest. */
        @JsonValue
        long encode() {
            return repeated ? -instant : instant;
        }
    }

    @Override
    public Report answer(Leadership leader) {
        AtomicBoolean recorded = new AtomicBoolean();
        long instant = commit.run(leader, () -> recorded.set(true));
        return new Report(instant, !(recorded.get() || instant == CommitCopies.TURNED_AWAY || wentIn(leader, instant)));
    }

    @Override
    public Class<Report> replyType() {
        return Report.class;
    }

    @Override
    public Duration timeout() {
        return commit.timeout();
    }

    private boolean wentIn(Leadership leader, long instant) {
        try {
            CatalogFiles catalog = commit.catalog();
            List<String> files = catalog == null
                    ? commit.files().stream().map(leader.imports()::check).toList()
                    : catalog.sources().stream().map(ParquetSource::location).toList();
            Ledger.Claim claim = new Ledger.Claim(
                    commit.requestId(),
                    commit.parts().stream()
                            .map(part -> PartToken.parse(part).name())
                            .toList(),
                    files);
            return new TakenFiles(leader.term().node(), leader.term().state(), leader.term()::confirmedState)
                    .tookAt(claim, instant);
        } catch (TidemarkException notCommittable) {
            if (notCommittable.code() == ErrorCode.UNAVAILABLE) {
                throw notCommittable;
            }
            return false;
        }
    }
}
