/* A log in which each term has its own names. See ../decisions/the-next-log.md. Each WITHOUT_ switch takes one rule out. */
#ifndef TERMS
#define TERMS 3
#endif
#define GROUPS TERMS
#define NAMES 12
#include "store.pml"

#define NONE 255
#define FENCE 1
#define OWNER(w) (2 << (w))
#define OWNERS 14
#define SLOT(k) (16 << (k))
#ifdef WITHOUT_TWIN
#define TWIN(k) 0
#define MARK(k) (256 << (k))
#else
#define TWIN(k) (64 << (k))
#define MARK(k) ((256 | 1024) << (k))
#endif
#define BOTH(k) (SLOT(k) | TWIN(k))
#define BATCHES (BOTH(0) | BOTH(1))
#define MARKS (MARK(0) | MARK(1))
#define batch(t, k) (1 << (2 * (t) + (k)))

#ifdef WITHOUT_ORIGIN
#define rightBucket true
#else
#define rightBucket sawOrigin
#endif
#ifdef WITHOUT_LASTING_FENCES
#define TRIMMED 4095
#else
#define TRIMMED (BATCHES | MARKS)
#endif

short body[2 * TERMS];
/* What the term's sequencer tells a reader who asks. It does so even after it was deposed. */
short confirmed[TERMS];
/* The slots below this one, counted as 2 * term + k, are in a checkpoint and may be deleted in any order. */
byte trimBelow;

/* Sets topTerm, and top to the newest slot. */
inline summarize() {
    d_step {
        topTerm = 0; top = NONE;
        for (n : 0 .. TERMS - 1) {
            topTerm = (saw(n) -> n : topTerm);
            top = (saw(n) & BOTH(1) -> 2 * n + 1 : (saw(n) & BOTH(0) -> 2 * n : top))
        }
        skip
    }
}

#define sawAll(t, names) ((saw(t) & (names)) == (names))
#define isNewest(t) (rightBucket && topTerm == (t))

inline fence() {
#ifdef WITHOUT_CONDITION
    put(t, FENCE);
#else
    atomic { need(!(here(t) & FENCE)); put(t, FENCE) }
#endif
    put(t, OWNER(me));
#ifdef WITHOUT_OWNER
    listAndNeed(isNewest(t) && sawAll(t, FENCE))
#else
    listAndNeed(isNewest(t) && (saw(t) & (FENCE | OWNERS)) == (FENCE | OWNER(me)))
#endif
}

proctype writer(byte me) provided (!abandoned) {
    byte t, k, i, top, topTerm;
    short history;
    if
    :: me == 0 -> atomic { history = body[0]; k = 1 }
    :: else ->
        /* Any earlier listing may have given the number. */
        atomic { select (t : 1 .. TERMS - 1); need(stored[t - 1] || stored[TERMS + t - 1]) }
        fence();
        atomic { need(top != NONE && (here(top / 2) & BOTH(top % 2))); history = body[top]; top = 0 }
    fi;
    do
    :: atomic {
            k < 2 ->
            history = history | batch(t, k);
            /* Two writers never give one name different bytes. */
            assert(body[2 * t + k] == 0);
            body[2 * t + k] = history;
            /* The two are alike, so their order does not matter. */
            put(t, SLOT(k))
        }
        put(t, TWIN(k));
#if defined(BY_HEAD)
        atomic { need(t + 1 == TERMS || !(here(t + 1) & FENCE)) }
#elif !defined(WITHOUT_CHECK)
        listAndNeed(isNewest(t) && sawAll(t, BOTH(k)));
#endif
        d_step { publish(history); confirmed[t] = history; k++; top = 0 }
#ifdef TRIMS
    :: d_step { k > 0 && trimBelow < 2 * t -> trimBelow = 2 * t }
    :: /* It deposes itself, so as to trim its own slots. */
        d_step { k > 0 && t + 1 < TERMS -> t++; k = 0 }
        fence();
        top = 0
#endif
    od
}

#ifdef TRIMS
#define gone(s) (TRIMMED & (BOTH((s) % 2) | MARK((s) % 2) | ((s) % 2 -> FENCE | OWNERS : 0)))
active proctype trimmer() provided (!abandoned) {
    byte s;
    do
    :: atomic {
        trimBelow > 0;
        select (s : 0 .. trimBelow - 1);
        d_step { change(REAL, s / 2, stored[s / 2] & ~gone(s)); s = 0 }
    }
    od
}
#endif

#ifdef WITHOUT_MARK
#define SHOWN(k) BOTH(k)
#else
#define SHOWN(k) (BOTH(k) | MARK(k))
#endif
#define lacksMarked(k) ((saw(t) & MARK(k)) && !(history & batch(t, k)))

/* Each read may be another server's. Only the second kind can show what no sequencer has, so only it precedes the last read. */
proctype reader() provided (!abandoned) {
    byte me = READER, reads, t, i, top, topTerm, first;
    short owed, history;
    do
    :: atomic { reads < READS -> reads++; owed = longest }
        if
        :: /* The sequencer answers. It is asked beside the listing, and the worst order is this one. */
            atomic { reads == READS; select (t : 0 .. TERMS - 1); history = confirmed[t]; need(history) }
#ifndef WITHOUT_READERS_CHECK
            listAndNeed(isNewest(t) && !lacksMarked(0) && !lacksMarked(1))
#endif
        :: /* It is silent, and the newest slot is of the newest term. */
            listAndNeed(rightBucket && top != NONE && top / 2 == topTerm);
            atomic { first = top; t = topTerm; need(here(t) & BOTH(first % 2)); history = body[first] }
            /* The writer may have stored only one of the two. */
            put(t, SHOWN(first % 2));
#ifndef WITHOUT_SECOND_LISTING
            listAndNeed(isNewest(t) && sawAll(t, SHOWN(first % 2)))
#endif
        :: /* It is silent, and nothing follows a slot that the reader knows as confirmed. */
            atomic {
                reads == READS;
                select (first : 0 .. 2 * TERMS - 1);
                t = first / 2;
                history = body[first];
                need(history && isPrefix(history, confirmed[t]))
            }
            listAndNeed(isNewest(t) && top == first);
#ifndef WITHOUT_SECOND_LISTING
            listAndNeed(isNewest(t))
#endif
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
        stored[0] = FENCE | OWNER(0) | BOTH(0);
        everPut[0] = (REPEATS -> stored[0] : 0);
        body[0] = batch(0, 0); confirmed[0] = body[0]; longest = body[0];
        for (w : 0 .. WRITERS - 1) { run writer(w) }
        run reader()
    }
}
