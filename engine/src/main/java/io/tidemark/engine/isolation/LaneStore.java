package io.tidemark.engine.isolation;

import io.tidemark.core.Errand;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Urgency;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.gate.Gate;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Prefix;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** One lane's way to the stores. It gives each request the lane's class. A folder has no client that would pass its gate, so this does. */
public final class LaneStore extends ForwardingStore {
    private static final int UPLOAD_STEP_BYTES = 1 << 20;
    /** Deleting frees blocks, which holds up a disk's other writes. */
    private static final int DELETES_PER_STEP = 32;

    private final Scheduler scheduler;
    private final Gates gates;
    private final Supplier<Urgency> urgency;

    /** @param scheduler each request first {@linkplain Scheduler#giveWay gives way} on it, where commits could wait */
    public LaneStore(ObjectStore inner, Scheduler scheduler, Gates gates, Supplier<Urgency> urgency) {
        super(inner);
        this.scheduler = scheduler;
        this.gates = gates;
        this.urgency = urgency;
    }

    /** A ping would not show its queue, which only writes wait in. */
    static boolean isDisk(ObjectStore store, String endpoint) {
        return endpoint.equals(Capabilities.FOLDERS) && store.distance().near();
    }

    @Override
    protected ObjectStore holder(String location) {
        return new OfEndpoint(location);
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        return kind == RequestKind.LIST ? scheduler.on(Errand.of(urgency.get()), request) : request.get();
    }

    @Override
    public void delete(List<String> locations) {
        locations.stream()
                .collect(Collectors.groupingBy(
                        location -> inner.capabilitiesOf(location).queue(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(together -> holder(together.getFirst()).delete(together));
    }

    private final class OfEndpoint extends ForwardingStore {
        private final String location;
        private final Gate gate;
        private final boolean isFolder;

        OfEndpoint(String location) {
            super(LaneStore.this.inner);
            Capabilities capabilities = inner.capabilitiesOf(location);
            this.location = location;
            this.gate = gates.of(capabilities);
            this.isFolder =
                    capabilities.queue().filter(Capabilities.FOLDERS::equals).isPresent();
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            boolean reads = kind == RequestKind.READ || kind == RequestKind.GET || kind == RequestKind.STAT;
            boolean limited = gate.limit() > 0;
            Errand errand = new Errand(
                    urgency.get(),
                    limited ? scheduler::giveWay : () -> {},
                    Errand.current().spare());
            // Other lanes may go on while builds stand still, and can use the place meanwhile.
            errand.giveWay().run();
            if (!isFolder || !limited || (reads && distance().near())) {
                return scheduler.on(errand, request);
            }
            try (Gate.Request gated = gate.request(Prefix.of(location, !reads), 0, errand);
                    var _ = gated.enter()) {
                return request.get();
            }
        }

        @Override
        public Upload upload(String same) {
            Upload upload = super.upload(same);
            return new Upload() {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    for (int done = 0; done < length; done += UPLOAD_STEP_BYTES) {
                        int from = offset + done;
                        int count = Math.min(UPLOAD_STEP_BYTES, length - done);
                        around(RequestKind.UPLOAD, count, () -> {
                            upload.write(bytes, from, count);
                            return true;
                        });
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
            int step = gate.limit() > 0 ? DELETES_PER_STEP : locations.size();
            locations.stream().gather(Gatherers.windowFixed(step)).forEach(super::delete);
        }
    }
}
