package io.tidemark.format.tail;

import io.tidemark.format.part.KeysRef;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Has copies of the hashes of some recent key sets. Every lookup needs those, so one slow store would hold up all. */
public interface FreshHashes {
    FreshHashes NONE = keySets -> Collections.nCopies(keySets.size(), new byte[0]);

    /** Each key set's section of hashes as it is stored, or no bytes. */
    List<byte[]> sectionsOf(List<KeysRef> keySets);

    /** As {@link ComingParts#after}, from the table's sequencer. Empty if that cannot be asked. */
    default Optional<ComingPart.Some> partsAfter(long number) {
        return Optional.empty();
    }
}
