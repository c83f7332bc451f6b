package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.UploadName;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A writer's commit.
 *
 * @param firstImport the files go into a keyed table that was never written, so they carry no keys
 * @param vectors by part: the rows that are already deleted in files imported from an Iceberg table
 * @param registers its files from outside the store are a writer's, and not an import
 * @param filesJudgedAt an instant at which neither the state nor its archive had a receipt of the request or its files, or 0 for an id that cannot have one
 * @param staged its files, if its parts have only their keys
 * @param ranked set on a table with {@code latest_by}
 */
public record Committed(
        Ledger.Claim claim,
        List<Part> parts,
        boolean firstImport,
        Map<Integer, VectorRef> vectors,
        SnapshotTerms terms,
        boolean registers,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long filesJudgedAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StagedParts staged,
        @Since(6) @Nullable RankedWrites ranked)
        implements Change {
    private static final int MOST_PARTS_OF_A_SMALL_COMMIT = 1000;

    public Committed(
            Ledger.Claim claim,
            List<Part> parts,
            boolean firstImport,
            Map<Integer, VectorRef> vectors,
            SnapshotTerms terms) {
        this(claim, parts, firstImport, vectors, terms, false);
    }

    public Committed(
            Ledger.Claim claim,
            List<Part> parts,
            boolean firstImport,
            Map<Integer, VectorRef> vectors,
            SnapshotTerms terms,
            boolean registers) {
        this(claim, parts, firstImport, vectors, terms, registers, 0, null, null);
    }

    public Committed(Ledger.Claim claim, List<Part> parts, boolean firstImport) {
        this(claim, parts, firstImport, Map.of(), SnapshotTerms.NONE);
    }

    /** Unless an Iceberg client has chosen one. */
    public Committed withSnapshotId(long id) {
        return terms.id() != 0 ? this : with(terms.withId(id));
    }

    public Committed with(SnapshotTerms other) {
        return new Committed(claim, parts, firstImport, vectors, other, registers, filesJudgedAt, staged, ranked);
    }

    public Committed with(RankedWrites writes) {
        return new Committed(claim, parts, firstImport, vectors, terms, registers, filesJudgedAt, staged, writes);
    }

    /** @param uploads that the sequencer has made for it */
    public Committed withParts(List<Part> other, List<UploadName> uploads) {
        Ledger.Claim wider = new Ledger.Claim(
                claim.requestId(),
                Stream.concat(claim.uploads().stream(), uploads.stream()).toList(),
                claim.files());
        return new Committed(wider, other, firstImport, vectors, terms, registers, filesJudgedAt, staged, ranked);
    }

    public Committed withFilesJudgedIn(TableState state) {
        return new Committed(claim, parts, firstImport, vectors, terms, registers, state.instant(), staged, ranked);
    }

    /** The same commit, without what has been staged. */
    public Committed with(StagedParts ahead) {
        return new Committed(
                ahead.receipts() == null ? claim : new Ledger.Claim(claim.requestId(), claim.uploads(), List.of()),
                parts.stream()
                        .filter(part -> part.keys() != null)
                        .map(part -> new Part(null, part.keys(), Map.of()))
                        .toList(),
                firstImport,
                Map.of(),
                terms,
                registers,
                filesJudgedAt,
                ahead,
                ranked);
    }

    /** For staging: their ids and instants count from 0. */
    public List<DataFile> filesBeforeTheirInstant(TableState state, long timeMillis) {
        return files(state.header(), 0, 0, timeMillis);
    }

    private boolean carriesKeys(TableHeader table) {
        return table.schema().keyed() && !firstImport;
    }

    private List<DataFile> files(TableHeader table, long firstId, long instant, long timeMillis) {
        boolean carriesKeys = carriesKeys(table);
        // A commit's later rows supersede its earlier ones, so its files are not settled past it.
        long settledThrough = carriesKeys ? instant - 1 : instant;
        List<DataFile> files = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            ParquetSource data = parts.get(i).data();
            if (data != null && data.rows() > 0) {
                VectorRef vector = vectors.get(i);
                files.add(new DataFile(
                        firstId + files.size(),
                        data,
                        instant,
                        i,
                        DataFile.NOT_REMOVED,
                        settledThrough,
                        vector == null ? null : vector.since(timeMillis),
                        registers && data.outsideStore(),
                        carriesKeys));
            }
        }
        return files;
    }

    public static boolean neverWritten(TableState state) {
        return state.files().nextId() == 0;
    }

    @Override
    public boolean large() {
        return parts.size() > MOST_PARTS_OF_A_SMALL_COMMIT;
    }

    @Override
    public Verdict decide(TableState state) {
        if (filesJudgedAt > 0) {
            state.ledger().requireNoneStoredSince(filesJudgedAt);
        }
        OptionalLong first = state.ledger().judge(claim);
        if (first.isPresent()) {
            return new Verdict.AlreadyDone(first.getAsLong());
        }
        if (!claim.files().isEmpty()) {
            state.ledger().requireNoneArchivedSince(filesJudgedAt);
        }
        if (firstImport && !neverWritten(state)) {
            throw ErrorCode.UNAVAILABLE.error("Another commit came before this first import. Repeat the request.");
        }
        if (staged != null) {
            staged.check(state, filesJudgedAt);
        }
        terms.check(state);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.ledger = draft.ledger.plus(claim, draft.instant);
        if (terms.properties() instanceof PropertyChanges changes) {
            draft.header = draft.header.withProperties(draft.header.properties().plusAll(changes.set()));
        }

        if (carriesKeys(draft.header)) {
            draft.tail = draft.tail.plus(new TailCommit(
                    draft.instant,
                    parts.stream()
                            .map(part -> Objects.requireNonNull(part.keys()))
                            .toList(),
                    null,
                    ranked == null ? null : ranked.ignored()));
        }
        if (ranked != null) {
            ranked.apply(draft);
        }
        if (staged != null) {
            staged.apply(draft);
        }
        files(draft.header, draft.files.nextId(), draft.instant, draft.timeMillis)
                .forEach(file -> draft.addFile(file, parts.get(file.part()).entries()));
        if (firstImport) {
            // Earlier deletes had no row to kill, and lookups take the tail's last write of a key for its latest.
            draft.tail = draft.tail.with(DeleteLog.empty(draft.instant, draft.files.nextId()));
        }
        draft.noteWrite(terms);
        if (terms.writer() != null) {
            draft.ledger = draft.ledger.withLastOf(
                    terms.writer().name(), draft.snapshots.lastEntry().getValue());
        }
        FileSet.Totals before = draft.before.files().live();
        FileSet.Totals after = draft.files.live();
        draft.note(
                firstImport ? Event.Kind.IMPORT : Event.Kind.COMMIT,
                claim.requestId(),
                after.files() - before.files(),
                after.rows() - before.rows());
        if (ranked != null) {
            draft.noteIgnored(ranked.ignoredCount());
        }
    }
}
