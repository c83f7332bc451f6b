package io.tidemark.format.parquet;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ValueCheck.Reach;
import io.tidemark.format.parquet.ValueCheck.Verdict;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.identity.ContentDigest;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/**
 * A file whose footer has just been decoded, on its way to being bound to a table.
 *
 * @param inMemory reading its pages takes no request
 */
record Inspection(
        StoredFile file,
        ParquetSource source,
        Footer footer,
        FileMetaData metadata,
        boolean inMemory,
        Scheduler scheduler) {
    /** @param whole all its bytes, if they have been read. They give it a digest. */
    static Inspection of(StoredFile stored, long size, Trailer trailer, byte @Nullable [] whole, Scheduler scheduler) {
        FileMetaData metadata = trailer.decode();
        Footer footer = Footer.of(trailer, metadata);
        StoredFile file = whole == null ? stored : ParquetFiles.preloaded(stored, whole);
        // Each reader of a file with a digest looks for its page checksums, which only a tiny file gives for free.
        boolean digested =
                whole != null && (size <= ParquetFiles.WHOLE_FILE_BYTES || !PageStream.hasChecksums(file, footer));
        ParquetSource source = new ParquetSource(
                file.location(),
                size,
                file.etag(),
                trailer.bytes().length,
                trailer.checksum(),
                footer.rows(),
                Binding.BY_NAME,
                whole != null && digested ? ContentDigest.of(whole) : null);
        return new Inspection(file, source, footer, metadata, whole != null, scheduler);
    }

    List<FileField> fields() {
        return footer.schema().fields();
    }

    FileOutline outline() {
        return FileOutline.of(fields(), metadata);
    }

    /** Leaves it with the take-in. A file whose pages are to be read is checked once its binding is known. */
    Survey survey(TakeIn takeIn) {
        ValueCheck check = check(reachIn(takeIn));
        Survey survey = new Survey(
                takeIn.shared(outline()),
                source,
                takeIn.holds(file) || !takeIn.defersChecks() ? null : check.asStored(),
                check.leavesWithNoNulls());
        takeIn.keep(survey);
        return survey;
    }

    ParquetSource bindChecked(Schema schema, Binding binding, TakeIn takeIn) {
        return bind(schema, binding, check(reachIn(takeIn)));
    }

    private Reach reachIn(TakeIn takeIn) {
        if (takeIn.holds(file)) {
            return Reach.ALL;
        }
        return takeIn.defersChecks() && !inMemory ? Reach.NONE : Reach.DOUBTFUL;
    }

    ParquetSource bind(Schema schema, Binding binding, Reach reach) {
        return bind(schema, binding, check(reach));
    }

    private ParquetSource bind(Schema schema, Binding binding, ValueCheck check) {
        // A column that was proposed as blank and has a value is judged by its type again.
        Binding proved = binding.keepingBlank(field -> !check.findsValueIn(field));
        return bind(
                        source,
                        fields(),
                        schema,
                        proved,
                        projection -> check.run(projection.sources(), schema.decidingIds()))
                .orElseThrow();
    }

    private static boolean isBlankIn(Binding binding, FileField field) {
        List<String> blank = binding.blank();
        return blank != null && blank.contains(field.name());
    }

    boolean hasValueIn(String field) {
        return check(Reach.DOUBTFUL).findsValueIn(field);
    }

    /** With no look at its values or their statistics. */
    ParquetSource bindUnseen(Schema schema, Binding binding) {
        return bind(source, fields(), schema, binding, projection -> Verdict.SOUND)
                .orElseThrow();
    }

    /** Empty if it takes the footer to tell. */
    static Optional<ParquetSource> bind(Survey survey, Schema schema, Binding binding) {
        return survey.outline().filledFields().anyMatch(field -> isBlankIn(binding, field))
                ? Optional.empty()
                : bind(
                        survey.source(),
                        survey.outline().fields(),
                        schema,
                        binding,
                        projection -> survey.verdictOn(projection, schema.decidingIds()));
    }

    private static Optional<ParquetSource> bind(
            ParquetSource source,
            List<FileField> fields,
            Schema schema,
            Binding binding,
            Function<Projection, @Nullable Verdict> judge) {
        List<Column> columns = schema.columns();
        // It reads no rows, so the calendar does not matter.
        Projection projection =
                new Projection(source.location(), fields, binding.inspected(null, false, false), columns);
        Verdict verdict = judge.apply(projection);
        if (verdict == null) {
            return Optional.empty();
        }
        List<String> extra = projection.unusedFields();
        if (!extra.isEmpty() && !binding.byFieldId()) {
            throw new DamagedObjectException(
                    source.location(),
                    "it has the unknown column '" + String.join("', '", extra) + "'. Expected "
                            + columns.stream().map(Column::name).collect(Collectors.joining(", "))
                            + (extra.contains("__index_level_0__")
                                    // It may hold the rows' ids as well as their numbers, so it is not passed over.
                                    ? ". That is a pandas frame's index. Save the frame with index=False, or give its index a column's name."
                                    : ". Write the file without it, or add a new column to the table first."));
        }
        return Optional.of(source.withBinding(binding.inspected(
                Quirks.find(fields, columns, binding).orElse(verdict.quirk()),
                Quirks.displaced(fields, columns),
                verdict.deferred())));
    }

    private ValueCheck check(Reach reach) {
        return new ValueCheck(file, footer, metadata, scheduler, reach);
    }
}
