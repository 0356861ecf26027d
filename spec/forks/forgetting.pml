/* F1, F2 and F6 with cold votes, when more disks go back in a power cut than the slack allows.

   The log then falls back to an earlier mark, and no recovery is counted. The next owner uses the
   numbers of the lost records again, under a higher ballot. Requests from before the cut may still
   reach etcd, and every reader of the manifest may have an old copy.

   Whatever the lost tail wrote or superseded may be lost, as in any session. Nothing else may. */

#ifndef RECORDS
#define RECORDS 3
#endif
#define NO_BLOCK 2
#define BIT(x) (1 << (x))
#define HAS(mask, x) (((mask) >> (x)) & 1)

/* A mark is a ballot, 0 before the cut and 1 after it, and a count of records. */
#define MARK(ballot, count) ((ballot) * 8 + (count))
#define BALLOT(m) ((m) / 8)
#define COUNT(m) ((m) % 8)
#define NONE 255
/* The name of record n in the log of mark m, and where the length after n records is. */
#define RECORD(m, n) (BALLOT(m) == 1 && (n) >= cut_at -> RECORDS + (n) : (n))
#define LENGTH(m) (COUNT(m) == 0 -> 0 : length[RECORD(m, COUNT(m) - 1)])
#define IS_IN_THE_LOG_OF(m, of) (BALLOT(m) == BALLOT(of) || COUNT(m) <= cut_at)

byte mark, cut_at = RECORDS;
byte block[2 * RECORDS], length[2 * RECORDS];
byte held;
byte horizon, snapshot = NONE;            /* In the manifest. */
byte raise_to, take_at = NONE;            /* Requests on their way. */
byte copy_horizon, copy_snapshot = NONE;  /* What the steward knows. */
byte copy_mark;
byte excused;                             /* Only for the assertions. */

hidden byte i, r, found, seen, wanted, kept, from, before;

inline table(m) {
  found = 0; seen = 0; i = COUNT(m);
  do
  :: i > 0 -> i--; r = RECORD(m, i);
     if
     :: block[r] < LENGTH(m) && !HAS(seen, block[r]) -> found = found | BIT(r); seen = seen | BIT(block[r])
     :: else
     fi
  :: else -> break
  od
}

inline write(index, length_after) {
  r = RECORD(mark, COUNT(mark));
  block[r] = index; length[r] = length_after;
  if :: block[r] != NO_BLOCK -> held = held | BIT(r) :: else fi;
  mark++
}

#ifdef BUG_HORIZON_OF_A_LOST_TAIL
#define HORIZON_FITS true
#else
#define HORIZON_FITS IS_IN_THE_LOG_OF(copy_horizon, copy_mark)
#endif
#ifdef BUG_SNAPSHOT_OF_A_LOST_TAIL
#define SNAPSHOT_FITS true
#else
#define SNAPSHOT_FITS (copy_snapshot == NONE || IS_IN_THE_LOG_OF(copy_snapshot, copy_mark))
#endif

/* F2. There is one extent, so a steward that falls back to its start frees nothing. */
inline walk() {
  from = (copy_horizon > copy_mark -> copy_mark : copy_horizon);
  wanted = 0; i = COUNT(copy_mark);
  do
  :: i > 0 ->
     if :: i == COUNT(from) -> wanted = wanted | (BIT(LENGTH(from)) - 1) :: else fi;
     if
     :: copy_snapshot != NONE && i == COUNT(copy_snapshot) -> wanted = wanted | (BIT(LENGTH(copy_snapshot)) - 1)
     :: else
     fi;
     i--; r = RECORD(copy_mark, i);
     if :: i < COUNT(from) && !HAS(wanted, block[r]) -> held = held & ~BIT(r) :: else fi;
     wanted = wanted & ~BIT(block[r])
  :: else -> break
  od
}

#define MAY_WRITE (COUNT(mark) < RECORDS)
#define CUT(p) \
  :: d_step { BALLOT(mark) == 0 && p <= mark -> \
       table(p); before = found; \
       for (kept : p .. mark) { table(kept); excused = excused | (before & ~found) }; \
       excused = excused | ((BIT(RECORDS) - 1) & ~(BIT(p) - 1)); \
       cut_at = p; mark = MARK(1, p) }

active proctype World() {
  do
  :: d_step { MAY_WRITE && LENGTH(mark) < 2 -> write(LENGTH(mark), LENGTH(mark) + 1) }
  :: d_step { MAY_WRITE && LENGTH(mark) > 0 -> write(0, LENGTH(mark)) }
  :: d_step { MAY_WRITE && LENGTH(mark) > 1 -> write(1, 2) }
  :: d_step { MAY_WRITE && LENGTH(mark) > 0 -> write(NO_BLOCK, LENGTH(mark) - 1) }
  CUT(0)
  CUT(1)
  CUT(2)

  :: d_step { take_at == NONE -> take_at = mark }
  :: d_step { take_at != NONE && take_at >= horizon -> snapshot = take_at }
  :: d_step { raise_to = mark }
  :: d_step { raise_to > horizon -> horizon = raise_to }

  :: d_step { copy_horizon = horizon; copy_snapshot = snapshot }
  :: d_step { copy_mark = mark }
  :: d_step { HORIZON_FITS && SNAPSHOT_FITS -> walk(); skip }

  :: d_step {
       table(mark); assert((found & ~held & ~excused) == 0);
       if :: snapshot != NONE -> table(snapshot); assert((found & ~held & ~excused) == 0) :: else fi
     }
  od
}
