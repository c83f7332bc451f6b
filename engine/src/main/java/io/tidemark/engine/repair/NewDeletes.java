package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.Upload;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.RowsDeleted;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects into which a term's jobs move deletes. Each is read back before its record, which lets go of the earlier ones.
 * It then gets a spare copy. No state names that, so cleanup deletes it with those earlier ones, once {@link Successors} allows.
 */
public final class NewDeletes {
    private static final Logger LOG = LoggerFactory.getLogger(NewDeletes.class);
    private static final String SPARE = ".spare";
    private static final long BYTES_AT_A_TIME = 4 << 20;
    private static final int PARALLEL_OBJECTS = 8;

    private final NodeContext node;

    public NewDeletes(NodeContext node) {
        this.node = node;
    }

    /** Throws {@code unavailable} if the change names a damaged one. What gets no answer, or no room, is proved only at cleanup. */
    public void readBack(Change change) {
        Map<String, ReadLiveness> objects = switch (change) {
            case VectorsGrown grown -> ReadLiveness.byObject(List.of(), List.of(), grown.vectors().values().stream());
            case RowsDeleted deleted ->
                ReadLiveness.byObject(List.of(), List.of(), deleted.vectors().values().stream());
            case DeletesLogged logged -> ReadLiveness.byObject(List.of(), logged.shards(), Stream.empty());
            case DeletesMerged merged -> ReadLiveness.byObject(List.of(), merged.shards(), Stream.empty());
            default -> Map.of();
        };
        boolean small = objects.values().stream().mapToLong(ReadLiveness::bytes).sum() <= BYTES_AT_A_TIME;
        node.scheduler().map(List.copyOf(objects.entrySet()), small ? PARALLEL_OBJECTS : 2, object -> {
            readBack(object.getKey(), object.getValue());
            return object;
        });
    }

    private void readBack(String location, ReadLiveness read) {
        try {
            Consumer<String> copyTo = Twins.either(
                    () -> prove(location, location, read), () -> prove(Twins.of(location), location, read));
            if (!node.store().health().shouldPassOver(spareOf(location))) {
                copyTo.accept(spareOf(location));
            }
        } catch (DamagedObjectException damage) {
            throw ErrorCode.UNAVAILABLE.error("A job's output was not recorded. " + damage.getMessage());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
        }
    }

    /**
     * Writes a damaged object again from its twin or its spare. Throws if one of those may be readable soon, or if a write fails.
     *
     * @return what is wrong with each of them, or nothing if one was sound
     */
    List<DamagedObjectException> restore(String location, ReadLiveness read, Judge judge) {
        List<DamagedObjectException> damaged = new ArrayList<>();
        for (String copy : List.of(Twins.of(location), spareOf(location))) {
            List<Consumer<String>> writers = new ArrayList<>();
            judge.damageIn(copy, () -> writers.add(prove(copy, location, read))).ifPresent(damaged::add);
            if (!writers.isEmpty()) {
                Stream.of(location, Twins.of(location))
                        .filter(name -> !name.equals(copy))
                        .forEach(writers.getFirst());
                LOG.warn("{} was missing or damaged, and has been written again from {}", location, copy);
                return List.of();
            }
        }
        return damaged;
    }

    /** For callers that give nothing up after a failure, and have other work to do. */
    boolean tryToRestore(Term term, TableState state, String location, ReadLiveness read) {
        try {
            return restore(location, read, judgeOfUpkeep(term, state, location)).isEmpty();
        } catch (TidemarkException e) {
            LOG.warn("Cannot write {} again. {}", location, e.getMessage());
            return false;
        }
    }

    /** Runs a read of one copy, as {@link ReadFaults#damageIn} does. */
    interface Judge {
        Optional<DamagedObjectException> damageIn(String copy, Runnable read);
    }

    static Judge judgeOfUpkeep(Term term, TableState state, String location) {
        return (copy, read) ->
                term.readFaults().damageIn(state, copy, Set.of(location), ReadFaults.Patience.OF_UPKEEP, read);
    }

    /** Reads one copy of an object, and returns what writes it under another name. */
    private Consumer<String> prove(String copy, String location, ReadLiveness read) {
        if (read.bytes() > BYTES_AT_A_TIME) {
            read.run(TwinRepair.seeingOnly(node, copy));
            return name -> copyInSteps(copy, name);
        }
        byte[] bytes = node.store().get(copy);
        ObjectStore alone = new MemoryStore();
        alone.put(location, bytes);
        read.run(node.with(node.scheduler(), alone));
        return name -> node.store().put(name, bytes);
    }

    private void copyInSteps(String from, String to) {
        long size = node.store()
                .stat(from)
                .orElseThrow(() -> new MissingObjectException(from))
                .size();
        try (Upload upload = node.store().upload(to)) {
            for (long offset = 0; offset < size; offset += BYTES_AT_A_TIME) {
                byte[] bytes = node.store().read(new Slice(from, offset, Math.min(BYTES_AT_A_TIME, size - offset)));
                upload.write(bytes, 0, bytes.length);
            }
            upload.finish();
        }
    }

    public static String spareOf(String location) {
        return location.substring(0, location.lastIndexOf('.')) + SPARE;
    }

    static boolean isSpare(String location) {
        return location.endsWith(SPARE);
    }
}
