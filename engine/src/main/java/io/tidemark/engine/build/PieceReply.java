package io.tidemark.engine.build;

import io.tidemark.core.Allowance;
import io.tidemark.core.Scheduler;
import io.tidemark.format.run.KeptPieces;
import io.tidemark.format.run.Prefetch;
import io.tidemark.store.Slice;
import io.tidemark.timeline.log.Smile;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one worker asks another for, and how that answers.
 *
 * <pre>reply = the bytes of each slice that it has, and then has:u8 for every slice</pre>
 */
final class PieceReply {
    private static final long MOST_BYTES = 64 << 20;

    record Request(List<Slice> slices) {}

    private PieceReply() {}

    static byte[] request(List<Prefetch.Read> reads) {
        return Smile.write(new Request(reads.stream().map(Prefetch.Read::slice).toList()));
    }

    static byte[] answer(KeptPieces kept, Scheduler scheduler, byte[] request, Allowance memory) {
        List<Slice> slices = Smile.read(request, Request.class).slices();
        kept.borrow(slices, scheduler);
        byte[] has = new byte[slices.size()];
        long length = 0;
        for (int i = 0; i < has.length; i++) {
            if (slices.get(i).length() <= MOST_BYTES - length && kept.has(slices.get(i))) {
                has[i] = 1;
                length += slices.get(i).length();
            }
        }
        memory.take(length);
        byte[] reply = new byte[(int) length + has.length];
        int at = 0;
        for (int i = 0; i < has.length; i++) {
            if (has[i] == 1 && !kept.copy(slices.get(i), reply, at)) {
                return new byte[has.length];
            }
            at += has[i] * (int) slices.get(i).length();
        }
        System.arraycopy(has, 0, reply, at, has.length);
        return reply;
    }

    /** Returns false, having filled none, if the reply does not fit the reads. */
    static boolean fill(List<Prefetch.Read> reads, byte[] reply) {
        int flags = reply.length - reads.size();
        if (flags < 0) {
            return false;
        }
        List<Prefetch.Read> answered = IntStream.range(0, reads.size())
                .filter(i -> reply[flags + i] == 1)
                .mapToObj(reads::get)
                .toList();
        if (answered.stream().mapToLong(read -> read.slice().length()).sum() != flags) {
            return false;
        }
        int at = 0;
        for (Prefetch.Read read : answered) {
            read.fillFrom(reply, at);
            at += (int) read.slice().length();
        }
        return true;
    }
}
