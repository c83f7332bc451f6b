package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Following;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads a source's files of equality deletes. */
final class EqualityDeletes {
    private EqualityDeletes() {}

    /** Those that a step brings to the tail: the added ones, and the standing ones that apply to a file which it adds. */
    static List<SourceFile> toRecord(Difference step, DeleteRule rule) {
        List<SourceFile> data =
                step.added().stream().filter(SourceFile::holdsRows).toList();
        return Stream.concat(
                        step.added().stream().filter(SourceFile::deletesByEquality),
                        step.standing().stream()
                                .filter(SourceFile::deletesByEquality)
                                .filter(deletes -> data.stream()
                                        .anyMatch(file -> rule.applies(deletes, file.location(), file.provenance()))))
                .toList();
    }

    /** As a tail has them: in the order of their ids, and with the types that an index gives them. */
    static List<Column> columnsOf(SourceFile deletes, SourceReader source) {
        return source.columns(deletes.equalityIds().stream().distinct().sorted().toList()).stream()
                .map(Following::indexed)
                .toList();
    }

    static void readKeys(
            SourceFile deletes, List<Column> columns, Storage node, SourceReader source, Consumer<KeyBatch> taker) {
        node.parquet()
                .open(source.inspect(deletes, new Schema(columns, List.of())))
                .readKeys(columns, taker::accept);
    }

    static void forEachKey(
            SourceFile deletes, List<Column> columns, Storage node, SourceReader source, KeyVisitor visitor) {
        node.parquet()
                .open(source.inspect(deletes, new Schema(columns, List.of())))
                .keys(columns)
                .forEach(visitor);
    }

    static int parallelReads(Storage node, Stream<SourceFile> deletes) {
        return SourceTask.parallelReads(
                node, deletes.mapToLong(SourceFile::rows).max().orElse(0));
    }
}
