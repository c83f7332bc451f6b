package io.tidemark.engine.build;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.run.Clipper;
import io.tidemark.format.run.Clipping;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.MergeSource;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the directories of some pieces once, and writes one object that has, for each key range, its {@link Clipping}s of them.
 *
 * <pre>object = Envelope("TMCG", 1) of smile(ForRange), for each range</pre>
 *
 * @param keepers the URL of a worker for each piece, by its location, where one is known
 * @param ranges the numbers of those that are wanted
 */
@JsonIgnoreProperties("ownMagic")
public record ClipPieces(
        Layout layout,
        List<MergeSource> sources,
        Map<String, String> keepers,
        List<Cut> cuts,
        List<Integer> ranges,
        Output output)
        implements StorageTask<ClipPieces.Written>, WritingTask<ClipPieces.Written> {

    private static final Envelope ENVELOPE = new Envelope("TMCG", 1);

    record ForRange(List<Clipping> clippings, Map<String, String> keepers) {}

    /** Where a {@link ForRange} is stored. */
    record Part(Slice slice, int checksum) {
        ForRange read(ObjectStore store) {
            byte[] sealed = store.read(slice);
            ByteBuffer body = ENVELOPE.open(sealed, slice.location());
            if (checksumOf(sealed) != checksum) {
                throw new DamagedObjectException(
                        slice.location(), "it holds other clippings than those that were written");
            }
            byte[] encoded = new byte[body.remaining()];
            body.get(encoded);
            return Smile.read(encoded, ForRange.class);
        }
    }

    /** The arrays go by a range's place among the wanted ones. */
    @SuppressWarnings("ArrayRecordComponent")
    record Written(String location, long[] ends, int[] checksums) {
        Part part(int place) {
            long start = place == 0 ? 0 : ends[place - 1];
            return new Part(new Slice(location, start, ends[place] - start), checksums[place]);
        }
    }

    @Override
    public Written run(Storage node) {
        Clipper clipper = new Clipper(node.store(), node.scheduler(), node.cache(), layout, sources);
        Written written =
                new Written(output.names(node, "clips").get(), new long[ranges.size()], new int[ranges.size()]);
        try (Upload upload = node.store().upload(written.location())) {
            long end = 0;
            for (int place = 0; place < ranges.size(); place++) {
                node.scheduler().giveWay();
                int range = ranges.get(place);
                byte[] sealed = ENVELOPE.seal(
                        Smile.write(forRange(clipper.clip(MergePlan.from(cuts, range), MergePlan.to(cuts, range)))));
                upload.write(sealed, 0, sealed.length);
                end += sealed.length;
                written.ends()[place] = end;
                written.checksums()[place] = checksumOf(sealed);
            }
            upload.finish();
        }
        return written;
    }

    @Override
    public Stream<Slice> outputsIn(Written written) {
        return IntStream.range(0, ranges.size())
                .mapToObj(place -> written.part(place).slice());
    }

    @Override
    public Class<Written> resultType() {
        return Written.class;
    }

    private ForRange forRange(List<Clipping> clippings) {
        Map<String, String> theirKeepers = new TreeMap<>();
        for (Clipping clipping : clippings) {
            theirKeepers.computeIfAbsent(clipping.blocks().location(), keepers::get);
        }
        return new ForRange(clippings, theirKeepers);
    }

    /** It leaves out the envelope's own checksum, with which any bytes would give the same. */
    private static int checksumOf(byte[] sealed) {
        return Envelope.checksum(sealed, 0, sealed.length - Integer.BYTES);
    }
}
