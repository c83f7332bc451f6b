/*
 * A log whose rival sequencers put to the same names, with the checks folded into one listing. See ../decisions/the-next-log.md.
 * A listing shows whose bytes a name holds, by their tag. So each name has a bit for each writer, and a put needs all of them clear.
 */
#define GROUPS 4
#define NAMES 7
#include "store.pml"

#define NONE 255
#define SLOT(w) (1 << (w))
#define SLOTS 7
#define TWIN(w) (8 << (w))
#define TWINS 56
/* The slots before this one may have been deleted. */
#define BOUNDARY 64
#define batch(s, w) (1 << (3 * (s) + (w)))
#define writerOf(names) ((names) & 9 -> 0 : ((names) & 18 -> 1 : 2))

short body[3 * GROUPS];
byte trimBelow;

inline summarize() {
    d_step {
        top = NONE; boundary = 0;
        for (n : 0 .. GROUPS - 1) {
            top = (saw(n) & (SLOTS | TWINS) -> n : top);
            boundary = (saw(n) & BOUNDARY -> n : boundary)
        }
        skip
    }
}

/* The twin goes beside the listing, so the listing need not show it. */
inline confirm() {
#ifdef TWIN_FIRST
    atomic { need(!(here(s) & TWINS & ~TWIN(w))); put(s, TWIN(w)) }
    listAndNeed(sawOrigin && boundary <= s && (saw(s) & (SLOTS | TWINS)) == (SLOT(w) | TWIN(w)))
#else
    listAndNeed(sawOrigin && boundary <= s && (saw(s) & SLOTS) == SLOT(w));
    atomic { need(!(here(s) & TWINS & ~TWIN(w))); put(s, TWIN(w)) }
#endif
}

/* Of a slot and a twin that differ, the twin counts. */
inline adoptTop() {
    atomic {
        s = top;
        need(here(s) & (SLOTS | TWINS));
        w = writerOf((here(s) & TWINS -> here(s) & TWINS : here(s) & SLOTS));
        history = body[3 * s + w]
    }
    confirm()
}

proctype writer(byte me) provided (!abandoned) {
    byte s, w, i, top, boundary;
    short history;
    if
    :: me == 0 -> history = body[0]
    :: else -> listAndNeed(sawOrigin && top != NONE); adoptTop()
    fi;
    do
    :: atomic {
            s + 1 < GROUPS ->
            s++; w = me; history = history | batch(s, me); body[3 * s + me] = history;
            need(!(here(s) & SLOTS));
            put(s, SLOT(me))
        }
        confirm();
        d_step { publish(history); top = 0; boundary = 0 }
#ifdef TRIMS
    :: atomic { w == me && s > trimBelow -> put(s, BOUNDARY); trimBelow = (bucket == REAL -> s : trimBelow) }
#endif
    od
}

#ifdef TRIMS
active proctype trimmer() provided (!abandoned) {
    byte s;
    do
    :: atomic { trimBelow > 0; select (s : 0 .. trimBelow - 1); d_step { change(REAL, s, stored[s] & BOUNDARY); s = 0 } }
    od
}
#endif

proctype reader() provided (!abandoned) {
    byte me = READER, reads, s, w, i, top, boundary;
    short owed, history;
    do
    :: atomic { reads < READS -> reads++; owed = longest }
        listAndNeed(sawOrigin && top != NONE && boundary <= top);
        if
        :: /* Nothing follows the first slot, which it knows. */
            atomic { top == 0 -> history = body[0] }
#ifndef WITHOUT_SECOND_LISTING
            listAndNeed(sawOrigin && boundary == 0)
#endif
        :: top > 0 -> adoptTop()
        fi;
        d_step { assert(isPrefix(owed, history)); publish(history); owed = 0; history = 0; s = 0; w = 0; top = 0; boundary = 0 }
    od
}

init {
    byte w;
    atomic {
        stored[0] = SLOT(0) | TWIN(0);
        everPut[0] = (REPEATS -> stored[0] : 0);
        body[0] = batch(0, 0); longest = body[0];
        for (w : 0 .. WRITERS - 1) { run writer(w) }
        run reader()
    }
}
