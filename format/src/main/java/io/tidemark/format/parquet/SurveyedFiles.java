package io.tidemark.format.parquet;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.store.ObjectInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a worker has learnt from some footers, on its way to the server's {@link TakeIn}. Files share their outlines. */
public record SurveyedFiles(List<Outline> outlines, List<File> files) {
    public static final SurveyedFiles NONE = new SurveyedFiles(List.of(), List.of());

    record Outline(
            List<FileField> fields,
            String writer,
            Map<String, String> durationUnits,
            List<Integer> filled,
            List<String> untyped,
            List<String> partitionedBy,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String rangeIndex) {}

    @SuppressWarnings("ArrayRecordComponent")
    record File(int outline, ParquetSource source, ValueCheck.@Nullable Verdict asStored, byte[] neverNull) {}

    static SurveyedFiles of(List<Survey> surveys) {
        Map<FileOutline, Integer> places = new IdentityHashMap<>();
        List<Outline> outlines = new ArrayList<>();
        List<File> files = new ArrayList<>();
        for (Survey survey : surveys) {
            FileOutline its = survey.outline();
            int place = places.computeIfAbsent(its, unused -> outlines.size());
            if (place == outlines.size()) {
                outlines.add(new Outline(
                        its.fields(),
                        its.writer(),
                        its.durationUnits(),
                        its.filled().stream().boxed().toList(),
                        its.untyped(),
                        its.partitionedBy(),
                        its.rangeIndex()));
            }
            files.add(new File(
                    place,
                    survey.source(),
                    survey.asStored(),
                    survey.neverNull().toByteArray()));
        }
        return new SurveyedFiles(outlines, files);
    }

    /** The same, with other paths. */
    public SurveyedFiles at(IntFunction<String> locationByPlace) {
        List<File> moved = new ArrayList<>();
        for (File file : files) {
            ParquetSource old = file.source;
            ParquetSource source = new ParquetSource(
                    locationByPlace.apply(moved.size()),
                    old.size(),
                    old.etag(),
                    old.footerLength(),
                    old.footerChecksum(),
                    old.rows(),
                    old.binding(),
                    old.digest(),
                    old.blockSums());
            moved.add(new File(file.outline, source, file.asStored, file.neverNull));
        }
        return new SurveyedFiles(outlines, moved);
    }

    /** Those that are still in the version that was read. */
    public SurveyedFiles unchanged(List<ObjectInfo> present) {
        Set<ObjectInfo> versions = new HashSet<>(present);
        return new SurveyedFiles(
                outlines,
                files.stream()
                        .filter(file -> file.source.etag() != null
                                && versions.contains(
                                        new ObjectInfo(file.source.location(), file.source.size(), file.source.etag())))
                        .toList());
    }

    public void addTo(TakeIn takeIn) {
        List<FileOutline> shared = new ArrayList<>();
        for (Outline its : outlines) {
            BitSet filled = new BitSet();
            its.filled.forEach(filled::set);
            shared.add(takeIn.shared(new FileOutline(
                    its.fields,
                    its.writer,
                    its.durationUnits,
                    filled,
                    its.untyped,
                    its.partitionedBy,
                    its.rangeIndex)));
        }
        files.forEach(file -> takeIn.keep(
                new Survey(shared.get(file.outline), file.source, file.asStored, BitSet.valueOf(file.neverNull))));
    }
}
