/* R13 for one record of a sealed extent: trimming, replacing a holder in two swaps, and collecting.
   The record needs N fragments, may start with one more, and any one rebuilds the others. */

#define SLOTS 3
#define N 2
#ifndef FAILURES
#define FAILURES 1
#endif

/* Each slot has two nodes. The manifest names one as its holder, and perhaps the other as incoming. */
byte sides;
byte incoming[SLOTS];  /* The revision that named it, or 0. */
byte revision;
#define node(slot, sides) (2 * (slot) + (((sides) >> (slot)) & 1))
#define other(slot, sides) (node(slot, sides) ^ 1)
#define is_named(x) (x == node(x / 2, sides) || incoming[x / 2])

bool has[2 * SLOTS];
byte last_lister[2 * SLOTS];  /* Stands for a count of listings, which a trim has to quote. */
bool adopted[2 * SLOTS];      /* Since the collector began its proof. */

/* For the assertion only. A steward that finds the record whole rests until the next failure or
   change of the manifest, so from then on no earlier failure may excuse a missing fragment. */
byte failures;
byte settled;
#define fragments (has[node(0, sides)] + has[node(1, sides)] + has[node(2, sides)])
#define check_margin assert(fragments + failures - settled >= N)

#define count(set) (((set) & 1) + (((set) >> 1) & 1) + ((set) >> 2))
#define below(slot) ((1 << (slot)) - 1)
#define any_slot if :: slot = 0 :: slot = 1 :: slot = 2 fi

#define STEWARD_STATE byte view; byte slot; byte wanted; byte asked; byte found; \
  byte counts = 7; bool quiet
#define list(s) d_step { (wanted & ~asked) & (1 << s) -> asked = asked | (1 << s); \
  last_lister[node(s, view)] = (quiet -> last_lister[node(s, view)] : _pid); found = found | (has[node(s, view)] << s) }

inline list_slots(set) {
  wanted = set;
  do
  :: list(0) :: list(1) :: list(2)
  :: asked == wanted -> break
  od
}

/* AS_BUILT is where src/core/repair differs. A trim's second listing leaves no stamp, and the end of
   a move may count higher slots. In return, slots that are moving are neither trimmed
   nor counted by a trim, and a swap compares all of the extent's slots. */
#define unmoving (!incoming[0] | (!incoming[1] << 1) | (!incoming[2] << 2))

/* Frees a slot's fragment. Every step, the last included, may come arbitrarily late. */
proctype Trim() {
  STEWARD_STATE;
#ifdef AS_BUILT
  byte seen_revision;
  atomic { view = sides; any_slot; quiet = true; counts = unmoving; seen_revision = revision };
  counts & (1 << slot);
#else
  atomic { view = sides; any_slot };
#endif
#ifdef BUG_TRIM_LISTS_AT_ONCE
  list_slots(below(SLOTS));
#else
  last_lister[node(slot, view)] = _pid;  /* First this slot, and only then the others. */
  list_slots(below(SLOTS) & ~(1 << slot));
#endif
#if defined(AS_BUILT)
  revision == seen_revision;
#elif !defined(BUG_TRIM_ON_STALE_MANIFEST)
  view == sides;  /* A linearizable read: those that have just answered are still the holders. */
#endif
  atomic {
#ifdef BUG_TRIM_COUNTS_HIGHER_SLOTS
    count(found & ~(1 << slot)) >= N &&
#else
    count(found & counts & below(slot)) >= N &&
#endif
#ifndef BUG_TRIM_IGNORES_LISTINGS
    last_lister[node(slot, view)] == _pid &&
#endif
    true -> has[node(slot, view)] = false; check_margin
  }
}

/* Looks the record over, and rebuilds one missing fragment in place if it is short. */
proctype Inspect() {
  STEWARD_STATE;
  byte seen_revision, seen_failures;
  atomic { view = sides; seen_revision = revision; seen_failures = failures };
  list_slots(below(SLOTS));
  atomic {
    if
    :: count(found) >= N && revision == seen_revision -> settled = seen_failures; check_margin
    :: count(found) < N && found -> any_slot; has[node(slot, view)] = true
    fi
  }
}

inline change_manifest() {
  revision++;
  settled = 0
}

/* Moves a slot to its other node, whether or not the holder has failed. */
proctype Replace() {
  STEWARD_STATE;
  byte named_at;
  atomic {
    any_slot;
#ifdef BUG_COPY_BEFORE_NAMING
    view = sides
#else
    !incoming[slot] -> view = sides; change_manifest(); incoming[slot] = revision; named_at = revision
#endif
  };
#ifndef BUG_PROOF_OUTLIVES_ADOPTION
  adopted[other(slot, view)] = true;
#endif
  list_slots(below(SLOTS));
  if
#if defined(BUG_COPY_SKIPPED_FOR_HIGHER_SLOTS) || defined(AS_BUILT)
  :: count(found & ~(1 << slot)) >= N
#else
  :: count(found & below(slot)) >= N  /* The new holder needs only the header. */
#endif
  :: found -> has[other(slot, view)] = true
  fi;
  atomic {
#if defined(BUG_COPY_BEFORE_NAMING)
    node(slot, sides) == node(slot, view) ->
#elif defined(BUG_RETIRE_COMPARES_NODE_ONLY)
    incoming[slot] && node(slot, sides) == node(slot, view) ->
#elif defined(AS_BUILT)
    incoming[slot] == named_at && sides == view ->
#else
    incoming[slot] == named_at ->
#endif
    change_manifest(); incoming[slot] = 0; sides = sides ^ (1 << slot); check_margin
  }
}

/* A steward gives up on an incoming holder. */
proctype Abandon() {
  byte slot;
  atomic { any_slot; incoming[slot] -> change_manifest(); incoming[slot] = 0; slot = 0 }
}

/* A node frees a slot for which a linearizable read does not name it. */
proctype Collect() {
  byte x;
  atomic { select(x : 0 .. 2 * SLOTS - 1); adopted[x] = false };
  !is_named(x);
  atomic { !adopted[x] -> has[x] = false; check_margin }
}

proctype Fail() {
  byte slot;
  do
  :: atomic { failures < FAILURES -> any_slot; failures++; has[node(slot, sides)] = false; slot = 0 }
  od
}

init {
  atomic {
    has[0] = true; has[2] = true;
    if :: has[4] = true :: true fi;
    CAST
  }
}
