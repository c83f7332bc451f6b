/*
 * Backups of one table into one place, with no lock between them.
 * State v of the table names the objects v and v + 1. A run that is not scheduled is paused or dead,
 * which also stands for a put or a delete that lands late.
 */
#ifndef RUNS
#define RUNS 2
#endif
#define LAST 3
#define OBJECTS (LAST + 2)
#define bitOf(o) (1 << (o))
#define named(v) (3 << (v))

byte state;             /* of the table */
byte source = named(0); /* the objects that the cluster has */
byte copies;            /* those that the backup has */
byte checkpoints;       /* the states that the backup has */
byte coming;            /* the states that runs have announced */
byte barred;            /* no checkpoint below this may come */
byte acknowledged;      /* the newest state that a finished run has promised */

#define newestOf(states) (states >= 8 -> 3 : (states >= 4 -> 2 : (states >= 2 -> 1 : 0)))
#define newest newestOf(checkpoints)

active proctype table() {
  do
  :: d_step { state < LAST -> state++; source = source | named(state) }
  :: d_step { source & (bitOf(state) - 1) -> source = source & (source - 1) }
  od
}

inline sweep() {
  for (o : 0 .. OBJECTS - 1) {
    if
    :: (before & ~named(own)) & bitOf(o) -> copies = copies & ~bitOf(o)
    :: else
    fi
  }
}

/* The place is full. A note goes only once a checkpoint has reached its slot, and then it decides nothing, so here it stays. */
inline makeRoom() {
#ifndef NO_BAR
  barred = (own > barred -> own : barred);
#endif
#ifndef OVERLOOK_COMING
  seen = coming & (bitOf(own) - 1);
#endif
  held = checkpoints;
  if
  :: seen && (!held || newestOf(seen) > newestOf(held))
  :: else -> before = before & ~(held -> named(newestOf(held)) : 0); sweep()
  fi
}

active [RUNS] proctype backup() {
  byte began = state, before, own, o, seen, held;
  bit whole;
pass:
#ifdef LIST_AFTER_STATE
  own = state;
  before = copies;
#else
  before = copies;
  own = state;
#endif
  if
  :: makeRoom(); goto end
  :: skip
  fi;
  whole = 1;
  for (o : own .. own + 1) {
    if
    :: before & bitOf(o)
    :: else ->
      if
      :: source & bitOf(o) -> copies = copies | bitOf(o)
      :: else -> whole = 0
      fi
    fi
  }
#ifndef PUBLISH_ANYWAY
  if
  :: !whole -> goto pass
  :: else
  fi;
#endif
  coming = coming | bitOf(own);
  if
  :: barred > own -> goto pass
  :: else
  fi;
#ifdef SWEEP_FIRST
  sweep();
#endif
  checkpoints = checkpoints | bitOf(own);
#ifdef TRIM_ALL_OTHERS
  checkpoints = checkpoints & bitOf(own);
#else
  checkpoints = checkpoints & ~(bitOf(own) - 1);
#endif
  sweep();
  atomic { assert(own >= began); acknowledged = (own > acknowledged -> own : acknowledged) }
end:
  skip
}

active proctype restorer() {
  checkpoints != 0 || acknowledged > 0;
  d_step {
    assert((copies & named(newest)) == named(newest));
    assert(newest >= acknowledged)
  }
}
