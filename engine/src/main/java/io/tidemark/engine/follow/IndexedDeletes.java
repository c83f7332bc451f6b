package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows that equality deletes may match through a ready index on some of their columns. Without one, each
 * commit of an upsert job costs a read of the key columns of its whole partition.
 */
final class IndexedDeletes implements TableSource {
    /** These bound what the sequencer's server does itself. Beyond them, workers scan. */
    private static final long MOST_KEYS = 500_000;

    private static final int MOST_ROWS_PER_KEY = 4;
    private static final int KEYS_PER_LOOKUP = 10_000;

    private final Term term;
    private final TableReader reader;

    IndexedDeletes(Term term) {
        this.term = term;
        this.reader = new TableReader(term.node(), this);
    }

    /** By file id, the live positions that the deletes may match. Empty if no index narrows them down. */
    Optional<Map<Long, RoaringBitmap>> suspects(String layout, List<SourceFile> deletes) {
        if (deletes.isEmpty() || deletes.stream().mapToLong(SourceFile::rows).sum() > MOST_KEYS) {
            return Optional.empty();
        }
        return term.state().indexes().values().stream()
                .filter(index -> index.ready() && deletes.stream().allMatch(file -> covers(file, index)))
                .sorted(Comparator.comparingInt(index -> -index.spec().terms().size()))
                .map(index -> through(index, layout, deletes))
                .filter(Optional::isPresent)
                .findFirst()
                .flatMap(Function.identity());
    }

    @Override
    public TableState fresh() {
        return term.state();
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        IndexTasks.reportDamage(term, indexId, location);
    }

    private static boolean covers(SourceFile deletes, Index index) {
        IndexTerms terms = index.spec().terms();
        return terms.leadingColumns().size() == terms.size()
                && terms.leadingColumns().stream().map(Column::id).allMatch(deletes.equalityIds()::contains);
    }

    private Optional<Map<Long, RoaringBitmap>> through(Index index, String layout, List<SourceFile> deletes) {
        List<Column> columns = index.spec().terms().leadingColumns();
        List<byte[]> keys = new Workers(term)
                .run(new ReadDeletedKeys(layout, deletes, columns), true)
                .list();
        Map<Long, RoaringBitmap> suspects = new TreeMap<>();
        long room = (long) MOST_ROWS_PER_KEY * keys.size() + KEYS_PER_LOOKUP;
        for (List<byte[]> some : Groups.ofSize(keys, KEYS_PER_LOOKUP)) {
            Condition condition =
                    new Condition.Encoded(some.stream().map(KeyRange::exactly).toList());
            try (Answer answer = reader.lookup(
                    index.name(),
                    actual -> unlessReplaced(columns, actual, condition),
                    ReadOptions.LATEST.withAddresses().withLimit(room))) {
                for (; answer.hasNext(); room--) {
                    Object[] address = answer.next();
                    suspects.computeIfAbsent((Long) address[0], _ -> new RoaringBitmap())
                            .add(Math.toIntExact((Long) address[1]));
                }
                if (answer.nextPage().isPresent()) {
                    return Optional.empty();
                }
            } catch (TidemarkException unusable) {
                // The index was dropped or is damaged, or a file has expired. A scan does not depend on it.
                return Optional.empty();
            }
        }
        return Optional.of(suspects);
    }

    private static Condition unlessReplaced(List<Column> expected, List<Column> actual, Condition condition) {
        if (!expected.equals(actual)) {
            throw ErrorCode.NOT_FOUND.error("The index has been replaced");
        }
        return condition;
    }
}
