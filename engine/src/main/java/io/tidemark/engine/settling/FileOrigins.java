package io.tidemark.engine.settling;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sequence numbers and partitions of some of a followed table's files, in few bytes.
 *
 * @param partitions places in {@code names}
 */
@SuppressWarnings("ArrayRecordComponent")
record FileOrigins(long[] sequences, int[] partitions, List<String> names) {
    private static final Provenance OUT_OF_REACH = new Provenance(Long.MAX_VALUE, "");
    private static final int BYTES_PER_NAME = 64;

    static FileOrigins of(TableState state, long[] ids) {
        long[] sequences = new long[ids.length];
        int[] partitions = new int[ids.length];
        Map<String, Integer> places = new LinkedHashMap<>();
        for (int i = 0; i < ids.length; i++) {
            Provenance file = ids[i] != Run.DROPPED && state.provenanceForTail(ids[i]) instanceof Provenance known
                    ? known
                    : OUT_OF_REACH;
            sequences[i] = file.sequence();
            partitions[i] = places.computeIfAbsent(file.partition(), _ -> places.size());
        }
        return new FileOrigins(sequences, partitions, List.copyOf(places.keySet()));
    }

    Provenance at(int place) {
        return new Provenance(sequences[place], names.get(partitions[place]));
    }

    long memoryBytes() {
        return (long) (Long.BYTES + Integer.BYTES) * sequences.length + (long) BYTES_PER_NAME * names.size();
    }
}
