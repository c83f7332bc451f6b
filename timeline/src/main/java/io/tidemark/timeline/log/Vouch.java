package io.tidemark.timeline.log;

import java.util.List;

/**
 * A sequencer's word that, when it was asked, its term had begun no slot after this one, which is confirmed.
 *
 * @param batches those after the asker's last slot, as far as the sequencer still has them
 */
public record Vouch(String term, long slot, List<byte[]> batches) {}
