package io.tidemark.engine.merge;

import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.PeaksNoted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.Peaks;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Keeps a table's {@link Peaks} for the next sequencer while it has any, and begins a term with those of the last. */
public final class PeakKeeper {
    private static final int MOST_PEAKS = 1 << 16;

    /** By default 4,096 keys between two looks. Fewer are cheap to look up. */
    private static final int RECEIPTS_PER_KEY_WORTH_A_LOOK = 64;

    private static final int PARALLEL_FILES = 8;

    private final Term term;
    private final RankHistory history;
    private boolean loaded;
    private long greatestAtLastLook;
    private long keysAtLastLook;

    public PeakKeeper(Term term, RankHistory history) {
        this.term = term;
        this.history = history;
        this.greatestAtLastLook = term.state().tail().ranks().greatest();
    }

    public void start() {
        TableState first = term.state();
        if (first.schema().ranked()) {
            term.rounds(RoundQueues.Kind.UPKEEP)
                    .repeat(
                            "Noting the greatest ranks of table " + first.name(),
                            Duration.ofMillis(term.settings().upkeepMillis()),
                            () -> {
                                if (loaded) {
                                    look();
                                } else {
                                    load(term.state());
                                    loaded = true;
                                }
                            });
        }
    }

    /** Any state of this term will do, since the history has all later writes. */
    private void load(TableState state) {
        if (!(state.tail().ranks().peaks() instanceof Peaks peaks) || HeaderNote.REVIVED_ROWS.isIn(state.header())) {
            return;
        }
        // The commits' own files are smaller than what compaction has made of them, but are kept only for the
        // retention.
        List<DataFile> later = state.files()
                .addedAfter(peaks.instant())
                .filter(file -> peaks.instant() < state.horizon()
                        ? !file.removed()
                        : state.history().get(file.addedAt()) instanceof Event event
                                && event.kind() == Event.Kind.COMMIT)
                .toList();
        if (later.stream().mapToLong(DataFile::rows).sum()
                > 4 * Math.max(MOST_PEAKS, RankHistory.mostKeys(term.settings()))) {
            return;
        }
        note(StoredMarkers.all(term.node(), peaks.run()));
        term.scheduler().map(later, PARALLEL_FILES, file -> {
            note(rowsOf(state.schema(), file));
            return file;
        });
        history.recent().lowerUnseenTo(peaks.floor());
    }

    private Iterator<Marker> rowsOf(Schema schema, DataFile file) {
        KeyEncoder encoder = new KeyEncoder(schema.keyColumns());
        Column ranked = schema.rankColumn();
        return streamOf(term.node().parquet().open(file.source()).rows(PartKind.RANKED_DELETES.columns(schema)))
                .map(row -> {
                    byte[] key = encoder.encode(Arrays.copyOf(row, row.length - 1));
                    KeyDigest digest = KeyDigest.of(key, 0, key.length);
                    return new Marker(digest.high(), digest.low(), Rank.of(ranked, row[row.length - 1]));
                })
                .iterator();
    }

    private void note(Iterator<Marker> rows) {
        streamOf(rows).gather(Gatherers.windowFixed(RankHistory.KEYS_PER_STEP)).forEach(history.recent()::noteBounds);
    }

    private static <T> Stream<T> streamOf(Iterator<T> items) {
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(items, Spliterator.ORDERED), false);
    }

    /** Where time goes on as it should, half of the writes since the last look are above all that came before. */
    private void look() {
        long written = history.absorbedKeys() - keysAtLastLook;
        if (written <= term.settings().receiptsPerRun() / RECEIPTS_PER_KEY_WORTH_A_LOOK) {
            return;
        }
        if (term.state().tail().ranks().peaks() == null) {
            // Erasure may have ended those that this term began with.
            history.recent().withholdBounds();
        }
        long instant = history.absorbed().instant;
        List<Marker> highest = new ArrayList<>();
        long floor = history.recent().highest((int) Math.min(MOST_PEAKS, Math.ceilDiv(written, 2)), highest);
        boolean useful = floor < greatestAtLastLook && !highest.isEmpty();
        greatestAtLastLook = term.state().tail().ranks().greatest();
        keysAtLastLook += written;
        if (useful || term.state().tail().ranks().peaks() != null) {
            try (Job job = Job.pinned(term, Pin.Kind.CLEAN, Term.PATIENCE)) {
                highest.sort(Marker.BY_KEY);
                Peaks peaks = useful ? new Peaks(instant, floor, new MarkerRuns(term).of(highest, job.output())) : null;
                job.await(job.record(new PeaksNoted(job.pin(), peaks)));
            }
        }
    }
}
