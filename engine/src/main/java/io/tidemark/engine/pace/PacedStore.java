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
        throttle.pay(Load.REQUEST);
        T result = request.get();
        switch (kind) {
            case GET, READ -> throttle.charge(Load.ofReading(bytes.applyAsLong(result)));
            case PUT, PUT_IF_ABSENT -> throttle.charge(Load.ofWriting(bytes.applyAsLong(result)));
            default -> {}
        }
        return result;
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        throttle.pay(JoinedReads.DISTANT.join(excerpt.parts()).stream()
                .mapToDouble(read -> Load.REQUEST + Load.ofReading(read.length()))
                .sum());
        return inner.readParts(excerpt, scheduler);
    }

    @Override
    public int usefulParallelism() {
        return inner.usefulParallelism();
    }

    @Override
    public Upload upload(String location) {
        Upload upload = super.upload(location);
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                for (int done = 0; done < length; done += UPLOAD_STEP_BYTES) {
                    int step = Math.min(UPLOAD_STEP_BYTES, length - done);
                    throttle.pay(Load.ofWriting(step));
                    upload.write(bytes, offset + done, step);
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
        for (int done = 0; done < locations.size(); done += DELETES_PER_STEP) {
            List<String> step = locations.subList(done, Math.min(locations.size(), done + DELETES_PER_STEP));
            throttle.pay(step.size() * Load.REQUEST);
            inner.delete(step);
        }
    }
}
