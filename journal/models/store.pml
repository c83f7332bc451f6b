/*
 * An object store, and the judge, for the models of the log. A name is a bit in one of GROUPS masks.
 * A process that is not scheduled is paused or dead, so neither needs a step of its own.
 */
#ifndef LOSSES
#define LOSSES 0   /* objects that vanish */
#endif
#ifndef SWAPS
#define SWAPS 0    /* times that the address changes to a blank bucket, or back */
#endif
#ifndef REPEATS
#define REPEATS 0  /* puts that land once more, at any later time */
#endif
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef READS
#define READS 0
#endif

#ifndef mayLose
#define mayLose(g, b) true
#endif

#define ACTORS (WRITERS + 1)
#define READER WRITERS
#define REAL 0

/* To give up is the same as to pause for ever just before, which is explored anyway. So it ends the whole run. */
bit abandoned;
#define need(condition) if :: (condition) :: else -> abandoned = 1; false fi

bit bucket;
short stored[2 * GROUPS];
short everPut[GROUPS];
#define here(g) stored[bucket * GROUPS + (g)]

/* A listing shows what was there throughout. Of anything else that was there meanwhile, it shows any part. */
bit listing[ACTORS];
bit listedBucket[ACTORS];
short shown[ACTORS * GROUPS];
short maybe[ACTORS * GROUPS];
#define saw(g) shown[me * GROUPS + (g)]
/* One object, written when the table is made and sorted first, tells the real bucket. */
#define sawOrigin (listedBucket[me] == REAL)

hidden byte a, n;

hidden byte changedBucket, changedGroup;
#define changed stored[changedBucket * GROUPS + changedGroup]

inline tellListings() {
    for (a : 0 .. ACTORS - 1) {
        if
        :: listing[a] && listedBucket[a] == changedBucket ->
            shown[a * GROUPS + changedGroup] = shown[a * GROUPS + changedGroup] & changed;
            maybe[a * GROUPS + changedGroup] = maybe[a * GROUPS + changedGroup] | changed
        :: else
        fi
    }
    skip
}

#define change(b, g, value) changedBucket = b; changedGroup = g; changed = value; tellListings()
/* With HIDES, a listing may leave out a name that is written again beside it, as on MinIO with several drives. */
inline hide(g, names) {
#ifdef HIDES
    for (a : 0 .. ACTORS - 1) { shown[a * GROUPS + (g)] = shown[a * GROUPS + (g)] & ~(names) }
#endif
    skip
}

#define put(g, names) d_step { change(bucket, g, here(g) | (names)); everPut[g] = (REPEATS -> everPut[g] | (names) : 0) }

inline beginListing() {
    d_step {
        listing[me] = 1;
        listedBucket[me] = bucket;
        for (n : 0 .. GROUPS - 1) { saw(n) = here(n); maybe[me * GROUPS + n] = here(n) }
        skip
    }
}

#define doubt (maybe[me * GROUPS + i] & ~saw(i))
inline endListing() {
    for (i : 0 .. GROUPS - 1) {
        do
        :: doubt -> saw(i) = saw(i) | (doubt & -doubt)
        :: doubt -> maybe[me * GROUPS + i] = maybe[me * GROUPS + i] & ~(doubt & -doubt)
        :: else -> break
        od;
        maybe[me * GROUPS + i] = 0
    }
    i = 0;
    listing[me] = 0
}

inline forgetListing() {
    d_step {
        for (n : 0 .. GROUPS - 1) { saw(n) = 0 }
        listedBucket[me] = 0
    }
}

#define listAndNeed(condition) beginListing(); atomic { endListing(); summarize(); need(condition); forgetListing() }

/* A history is a set of batches, whose bits rise along it. */
short longest;
#define lowest(x) ((x) & -(x))
#define isPrefix(x, y) (((x) & (y)) == (x) && ((x) == (y) || lowest((y) & ~(x)) > (x)))

/* For each acknowledgement and each answer. */
inline publish(history) {
    assert(isPrefix(history, longest) || isPrefix(longest, history));
    longest = longest | history
}

active proctype faults() provided (!abandoned) {
    byte losses, swaps, repeats, g, b;
    do
    :: atomic {
        losses < LOSSES -> losses++;
        select (g : 0 .. GROUPS - 1); select (b : 0 .. NAMES - 1);
        need(mayLose(g, b));
        d_step { change(REAL, g, stored[g] & ~(1 << b)); g = 0; b = 0 }
    }
    :: d_step { swaps < SWAPS -> swaps++; bucket = !bucket }
    :: atomic {
        repeats < REPEATS -> repeats++;
        select (g : 0 .. GROUPS - 1); select (b : 0 .. NAMES - 1);
        d_step {
            /* A copy under a name of its own can bring the object back, but leaves the other names alone. */
#ifdef WITHOUT_NEW_NAMES
            hide(g, everPut[g] & (1 << b));
#endif
            change(bucket, g, here(g) | (everPut[g] & (1 << b))); g = 0; b = 0
        }
    }
    od
}
