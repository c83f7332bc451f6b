/*
 * The log by terms, as it is built. See ../decisions/the-log-by-terms.md. Each WITHOUT_ switch takes one rule out.
 * Tokens make terms unique and ordered, so here a writer takes any term that no other has, even an old one.
 * A term has a ballot and five entries: an opening fence or a seal, two slots, a sequel's fence, and one more slot.
 */
#ifndef TERMS
#define TERMS 3
#endif
#define GROUPS TERMS
#define NAMES 12
#define ENTRIES 5
#define SEQUEL 3

#define FIRST(k) (4 << (2 * (k)))
#if (LOSSES || SWAPS) && !defined(WITHOUT_TWIN)
#define SECOND(k) (8 << (2 * (k)))
#define BALLOT 3
#else
/* Twins matter only where something is lost. */
#define SECOND(k) 0
#define BALLOT 1
#endif
#define BOTH(k) (FIRST(k) | SECOND(k))
/* What a trim leaves in the first segment that it keeps. */
#define MARK(k) ((k) == 0 -> 4096 : ((k) == SEQUEL -> 8192 : 0))

#if READS && !defined(WITHOUT_ASSUMPTION)
/* A reader may show a slot whose twin is still on its way. That one copy must last until the twin can be listed. */
#define twinOf(b) (1 << ((b) ^ 1))
#define showsTwin(actor, g, b) (!listing[actor] || (shown[(actor) * GROUPS + (g)] & twinOf(b)))
#define mayLose(g, b) ((stored[g] & twinOf(b)) && showsTwin(1, g, b) && showsTwin(READER, g, b))
#endif
#include "store.pml"

#define NONE 255
#define isFence(k) ((k) == 0 || (k) == SEQUEL)
#define batch(t, k) (2 << (3 * (t) + ((k) == 4 -> 2 : (k) - 1)))
#define entry(t, k) (ENTRIES * (t) + (k))
#define termOf(e) ((e) / ENTRIES)
#define segmentOf(e) (2 * termOf(e) + ((e) % ENTRIES >= SEQUEL))
#define isStored(e) (here(termOf(e)) & BOTH((e) % ENTRIES))
#define length(h) (((h) & 1) + ((h) >> 1 & 1) + ((h) >> 2 & 1) + ((h) >> 3 & 1) + ((h) >> 4 & 1) + ((h) >> 5 & 1) \
    + ((h) >> 6 & 1) + ((h) >> 7 & 1) + ((h) >> 8 & 1) + ((h) >> 9 & 1))
/* The slot before the first term. */
#define BASE 1

#ifdef WITHOUT_ORIGIN
#define rightBucket true
#else
#define rightBucket sawOrigin
#endif

short body[ENTRIES * TERMS];
bit taken[TERMS], sealed[TERMS], inFlight[TERMS];
/* What the term's sequencer tells a reader who asks. It does so even after it was deposed. */
short confirmed[TERMS];
/* The slots before this entry are in a checkpoint, and may be deleted in any order. */
byte trimBelow;

/* Sets topTerm, and top to the newest entry. */
inline summarize() {
    d_step {
        topTerm = 0; top = NONE;
        for (n : 0 .. ENTRIES * TERMS - 1) {
            topTerm = (saw(termOf(n)) -> termOf(n) : topTerm);
            top = (saw(termOf(n)) & (BOTH(n % ENTRIES) | MARK(n % ENTRIES)) -> n : top)
        }
        skip
    }
}

/* With AFTER_A_TERM, all others begin once the first term has written all its entries. */
#ifdef AFTER_A_TERM
#define mayBegin (confirmed[0] & batch(0, 4))
#else
#define mayBegin true
#endif

#define sawAll(t, names) ((saw(t) & (names)) == (names))
#define isNewest(t) (rightBucket && topTerm == (t))

proctype writer(byte me) provided (!abandoned) {
    byte t, k, i, top, topTerm, kept;
    short history;
    if
    :: me == 0 -> atomic { history = body[0]; k = 1 }
    :: else ->
        atomic { mayBegin; select (t : 1 .. TERMS - 1); need(!taken[t]); taken[t] = 1 }
#ifndef WITHOUT_BALLOT
        put(t, 1);
        put(t, BALLOT & 2);
        listAndNeed(isNewest(t) && sawAll(t, BALLOT));
#else
        listAndNeed(rightBucket);
#endif
        atomic {
            need(top != NONE && isStored(top)); history = body[top];
            kept = (LOSSES && !isFence(top % ENTRIES) -> top : 0); top = 0; topTerm = 0;
            if :: READS -> sealed[t] = 1 :: skip fi
        }
#if LOSSES && !defined(WITHOUT_SECOND_COPY)
        /* It copies a last slot until a listing shows two names. The bit of the missing twin stands for the new name. */
        if
        :: kept -> put(termOf(kept), BOTH(kept % ENTRIES)); need((here(termOf(kept)) & BOTH(kept % ENTRIES)) == BOTH(kept % ENTRIES) && bucket == REAL)
        :: else
        fi
#endif
    fi;
    do
    :: atomic {
            k < ENTRIES && (k == 0 || !sealed[t]);
#if defined(ONE_SLOT)
            need(k < 2);
#elif !defined(TRIMS)
            need(k < SEQUEL);
#endif
            history = (isFence(k) -> history : history | batch(t, k));
            body[entry(t, k)] = history;
            inFlight[t] = READS && !isFence(k);
            /* The two are alike, so their order does not matter. */
            put(t, FIRST(k))
        }
        put(t, SECOND(k));
#if defined(WITHOUT_CHECK)
#elif defined(WITHOUT_SIGHT)
        listAndNeed(isNewest(t));
#else
        listAndNeed(isNewest(t) && sawAll(t, BOTH(k)));
#endif
        d_step {
            /* A slot that it has kept can still be read. */
            assert(!kept || (stored[termOf(kept)] & BOTH(kept % ENTRIES)));
            publish(history); confirmed[t] = history; inFlight[t] = 0;
#if defined(WITHOUT_CUT)
            trimBelow = (trimBelow < entry(t, k) -> entry(t, k) : trimBelow);
#elif defined(TRIMS)
            trimBelow = (isFence(k) && trimBelow < entry(t, k) -> entry(t, k) : trimBelow);
#endif
            k++; top = 0; topTerm = 0
        }
    od
}

#ifdef TRIMS
active proctype trimmer() provided (!abandoned) {
    byte e;
#ifdef HIDES
    byte below;
    do
    :: d_step {
        below < trimBelow -> below = trimBelow;
#ifndef WITHOUT_MARK
        change(REAL, termOf(below), stored[termOf(below)] | MARK(below % ENTRIES))
#endif
    }
    :: /* It overwrites the keys, as often as it likes. To keep the states few, all slots go with them at once. */
        d_step {
            below > 0;
            for (e : 0 .. below - 1) {
                if
                :: isFence(e % ENTRIES) -> hide(termOf(e), BOTH(e % ENTRIES))
                :: else -> change(REAL, termOf(e), stored[termOf(e)] & ~BOTH(e % ENTRIES))
                fi
            }
            e = 0
        }
#else
    do
    :: atomic {
        trimBelow > 0;
        select (e : 0 .. trimBelow - 1);
#ifndef WITHOUT_LASTING_FENCES
        need(!isFence(e % ENTRIES));
#endif
        d_step { change(REAL, termOf(e), stored[termOf(e)] & ~(BOTH(e % ENTRIES) | (e % ENTRIES -> 0 : BALLOT))); e = 0 }
    }
#endif
    od
}
#endif

inline askSequencer() {
#ifdef WITHOUT_WAIT
    need(confirmed[t] && !sealed[t]); history = confirmed[t]
#else
    need(confirmed[t] && !sealed[t] && !inFlight[t]); history = confirmed[t]
#endif
}

/* A reader's own head, if that is no shorter than the log that it has listed. The worst is the shortest. */
inline useKnownHead() {
    need(length(longest) >= length(body[first]));
    d_step {
        for (n : 0 .. 3 * TERMS) { history = history | (length(history) < length(body[first]) -> longest & (1 << n) : 0) }
        skip
    }
}

/* Each read may be another server's. Only a search can show what nobody has, so only it precedes the last read. */
proctype reader() provided (!abandoned) {
    byte me = READER, reads, t, i, top, topTerm, first;
    short owed, history;
    do
    :: atomic { reads < READS && mayBegin -> reads++; owed = longest }
        if
        :: /* The sequencer answers. It is asked beside the listing, and the worst order is this one. */
            atomic { reads == READS; select (t : 0 .. TERMS - 1); askSequencer() }
#ifndef WITHOUT_READERS_CHECK
            listAndNeed(isNewest(t))
#endif
        :: /* The log is sealed. */
            reads == READS;
#ifdef WITHOUT_LAST_SEAL
            listAndNeed(rightBucket && top != NONE && sealed[termOf(top)]);
#else
            listAndNeed(rightBucket && top != NONE && sealed[termOf(top)] && topTerm == termOf(top));
#endif
            atomic { first = top; useKnownHead() }
        :: /* It searches. */
            listAndNeed(rightBucket && top != NONE);
            d_step { first = top; top = 0; topTerm = 0 }
#if defined(WITHOUT_SECOND_LISTING)
#elif defined(WITHOUT_SAME_SEGMENT)
            listAndNeed(rightBucket);
#else
            listAndNeed(rightBucket && top != NONE && segmentOf(top) == segmentOf(first));
#endif
            atomic {
                if
                :: topTerm == termOf(first) -> history = body[first]
                :: /* The witness had that number before the read began. */
                    length(body[first]) <= length(owed) -> history = body[first]
                :: reads == READS -> useKnownHead()
                fi
            }
        fi;
        d_step {
            /* It is no older than any acknowledgement or answer from before it began. */
            assert(isPrefix(owed, history));
            publish(history);
            owed = 0; history = 0; t = 0; top = 0; topTerm = 0; first = 0
        }
    od
}

init {
    byte w;
    atomic {
        stored[0] = BOTH(0);
        body[0] = BASE; confirmed[0] = BASE; longest = BASE;
        for (w : 0 .. WRITERS - 1) { run writer(w) }
        run reader()
    }
}
