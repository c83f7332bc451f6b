package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import java.util.List;

/**
 * How far the slots of a log by terms can be read.
 *
 * @param beyond the locations of all later slots, and of the segments that rest on them
 */
public record TermCut(Head end, List<String> beyond) {
    /** Throws if the slots after that head have been trimmed, since then a checkpoint is lost. */
    public static TermCut after(Head start, TableLog table) {
        TermLog log = table.terms();
        List<String> names = log.namesIn("", Integer.MAX_VALUE);
        Limits limits = new Limits(Long.MAX_VALUE, Long.MAX_VALUE);
        while (true) {
            Top top = Top.of(names.stream().filter(limits::keep).toList(), true);
            Chain chain;
            try {
                chain = log.chain(top, start.slot() + 1);
            } catch (DamagedObjectException ofAFence) {
                long before = log.parse(ofAFence.location())
                                .orElseThrow(() -> ofAFence)
                                .segment()
                                .firstSlot()
                        - 1;
                limits = new Limits(Math.min(limits.lastSlot, before), before);
                continue;
            }
            if (chain.start() > start.slot() + 1) {
                throw new MissingObjectException(table.checkpoints().checkpoint(chain.start() - 1));
            }
            Head end = start;
            try {
                while (end.slot() < top.end()) {
                    end = table.replay(end, chain.read(end.slot() + 1), chain.locationOf(end.slot() + 1));
                }
                return new TermCut(
                        end, limits.beyond(names).stream().map(log::locationOf).toList());
            } catch (DamagedObjectException ofASlot) {
                limits = new Limits(end.slot(), Math.min(limits.lastFirstSlot, end.slot() + 1));
            }
        }
    }

    /** The origin and the ballots always stay. */
    private record Limits(long lastSlot, long lastFirstSlot) {
        boolean keep(String text) {
            return !(Segment.parse(text).orElse(null) instanceof Segment.Name name)
                    || name.segment().kind() == Segment.Kind.BALLOT
                    || (name.slot() <= lastSlot && name.segment().firstSlot() <= lastFirstSlot);
        }

        List<String> beyond(List<String> names) {
            return names.stream().filter(name -> !keep(name)).toList();
        }
    }
}
