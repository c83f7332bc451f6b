package io.tidemark.core;

import org.jspecify.annotations.Nullable;

/**
 * The tree of accounts into which the {@link Heap} is divided. What is held of one is also held of all above it. Children may
 * add up to more than their parent, so that each can be large while the others are idle.
 *
 * <p>So that no wait goes in a circle, work takes its {@linkplain HeapGate turns} in this order: {@link #SOURCE_CHANGES},
 * {@link #MERGED_WRITES}, {@link #CHECKED_FOOTERS}, {@link #BULK}, {@link #TAIL_HITS}, {@link #TAIL_LOADS},
 * {@link #SETTLING}, {@link #DEBT_RUNS}, {@link #FILE_READERS}, {@link #DECODED_FOOTERS}.
 */
public enum HeapAccount {
    ALL(null, 16),

    /** The bodies of commits, and of other requests that change something. */
    BODIES(ALL, 1),
    /** What such a body, once parsed, takes beyond the whole of that. */
    HUGE_BODIES(ALL, 4),
    /** The commands that other servers have forwarded, until they have an outcome. */
    FORWARDS(ALL, 2),
    /** All other messages between nodes, such as workers' reports and the pieces that they send each other. */
    MESSAGES(ALL, 2),
    /** Uploads, for what they decode to. */
    PARTS(ALL, 4),
    /** The footers of commits' parts, which must not wait behind an import whose store hangs. */
    OWN_FOOTERS(ALL, 0.5),
    /** The delete files of a source's commits, while they are read. */
    SOURCE_CHANGES(ALL, 1),
    /** Footers that are kept while their files' pages are read. */
    CHECKED_FOOTERS(ALL, 2),
    /** The keys and ranks of commits to tables with {@code latest_by}, and the rows that updates change. */
    MERGED_WRITES(ALL, 2),
    /** Large pieces of work whose need is known, such as the copy of a file. */
    BULK(ALL, 2),
    /** The keys of whole files, while they are sought in a tail. */
    TAIL_HITS(ALL, 3),
    /** What sorting a part of a tail takes beyond the tail itself. */
    TAIL_LOADS(ALL, 1),
    /** The keys that tasks of settling sort and divide. They take no slot, so many may run beside a build's. */
    SETTLING(ALL, 6),
    /** What readers of files have decoded, if they cannot start again with less. */
    FILE_READERS(ALL, 4),
    /** Footers whose work waits for nothing but their bytes. */
    DECODED_FOOTERS(ALL, 1),
    /** The metadata of sources while it is parsed, which waits for nothing but its bytes. */
    SOURCE_LOADS(ALL, 2),

    /** All that may be held for long. The rest is kept for commits and turns. */
    LASTING(ALL, 14),
    SORTS(LASTING, 8),
    /** The bytes and decoded blocks of the inputs of merges. */
    MERGES(LASTING, 8),
    /** The pages that sorts are reading, and the pieces that are kept for merges. */
    BUILD_BUFFERS(LASTING, 6),
    /** Rows of whole files that may be dead, until their keys have been compared. */
    DOUBTS(LASTING, 4),
    /** The runs that lookups make of files which are not indexed yet, until the cache has them. */
    DEBT_RUNS(LASTING, 2),
    /** The bodies of requests that wait for background work, such as deletions by condition. */
    WAITING_BODIES(LASTING, 1),
    /** The unsettled keys of all tables. */
    TAILS(LASTING, 6),

    /** The greatest ranks of the tables that a server sequences. */
    RECENT_RANKS(LASTING, 1.5),
    /** The snapshots of all sources that reads have before the log does. */
    UNRECORDED(LASTING, 2),
    /** The schemas of open tables, and a little for each. */
    OPEN_TABLES(LASTING, 5),
    /** The parsed metadata of the sources that are in use. */
    SOURCE_METADATA(LASTING, 3),

    /** It leaves room for the largest commit. */
    READS(LASTING, 11),
    /** The bodies of lookups and plans, which are held until the answer ends. */
    READ_BODIES(READS, 1),
    /** Lookups that may read much of an index, until they end or prove large. */
    SEARCHES(READS, 2),
    /** Scans, and lookups with large answers. */
    LARGE_READS(READS, 2),
    /** One long scan at a time that searches a tail in the store. Side by side, each would be too slow for its caller. */
    SCANS_OF_STORED_TAILS(READS, 0.25),
    /** What a read's body or answer is known to take beyond its estimate. */
    HUGE_READS(READS, 4),
    /** The keys that queries make of values, to test rows and to order them. */
    QUERY_KEYS(READS, 2),
    /** Plans of many files or rows. */
    PLANS(READS, 2),
    /** The pages and rows that scans and lookups have decoded. */
    PAGES(READS, 7),
    /** Takes over what a request holds of another account, when that is wanted and the request is waiting for its client. */
    SLOW_CLIENTS(READS, 2);

    final @Nullable HeapAccount parent;
    final double sixteenths;

    HeapAccount(@Nullable HeapAccount parent, double sixteenths) {
        this.parent = parent;
        this.sixteenths = sixteenths;
    }

    public long shareOf(long heapBytes) {
        return (long) (heapBytes * sixteenths / 16);
    }
}
