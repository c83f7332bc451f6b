package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Passes every request, and every step of an upload, through a throttle. */
public final class PacedStore extends ForwardingStore {
    private static final int UPLOAD_STEP_BYTES = 1 << 20;
    /** Deleting frees blocks, which holds up a disk's other writes. */
    private static final int DELETES_PER_STEP = 32;

    private final Throttle throttle;

    public PacedStore(ObjectStore inner, Throttle throttle) {
        super(inner);
        this.throttle = throttle;
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        return kind == RequestKind.GET || kind == RequestKind.READ
                ? throttle.read(request, bytes)
                : throttle.pass(Load.REQUEST, request);
    }

    @Override
    public void put(String location, byte[] bytes) {
        throttle.run(Load.REQUEST + Load.ofWriting(bytes.length), () -> inner.put(location, bytes));
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        double load = JoinedReads.DISTANT.join(excerpt.parts()).stream()
                .mapToDouble(read -> Load.REQUEST + Load.ofReading(read.length()))
                .sum();
        return throttle.pass(load, () -> inner.readParts(excerpt, scheduler));
    }

    @Override
    public Upload upload(String location) {
        Upload upload = super.upload(location);
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                for (int done = 0; done < length; done += UPLOAD_STEP_BYTES) {
                    int from = offset + done;
                    int step = Math.min(UPLOAD_STEP_BYTES, length - done);
                    throttle.begin(Load.ofWriting(step), () -> upload.send(bytes, from, step));
                }
            }

            @Override
            public void finish() {
                upload.finish();
            }

            @Override
            public void close() {
                upload.close();
            }
        };
    }

    @Override
    public void delete(List<String> locations) {
        int stepSize = throttle.limited() ? DELETES_PER_STEP : locations.size();
        for (int done = 0; done < locations.size(); done += stepSize) {
            List<String> step = locations.subList(done, Math.min(locations.size(), done + stepSize));
            throttle.run(step.size() * Load.REQUEST, () -> inner.delete(step));
        }
    }
}
