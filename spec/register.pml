/* Marks, the slots that keep them, and the two rounds in which they are asked (R3, R5). */

#define MAJORITY (W / 2 + 1)

/* A mark is one number. Its log is the whole session's, earlier extents included. */
#define OPEN    0
#define DELETES 2  /* Closed, with no successor. */
#define ROLLS   3  /* Closed, and names the next extent. */
#define make_mark(b, log, e, o) (((b) << 12) | (length(log) << 10) | ((e) << 8) | ((o) << 6) | (log))
#define ballot_of(m) ((m) >> 12)
#define ending_of(m) (((m) >> 8) & 3)
#define closed(m)    (((m) >> 9) & 1)
#define owner_of(m)  (((m) >> 6) & 3)
#define log_of(m)    ((m) & 63)
#define rank(m)      ((m) >> 9)  /* (ballot, length, closed) */
#define higher(a, b) (rank(b) > rank(a) -> (b) : (a))

#define at(e, s) ((e) * W + (s))
byte  promised[EXTENTS * W];
short held[EXTENTS * W];      /* 0 until the slot has accepted a mark. */
bool  gone[EXTENTS * W];      /* Answers WRONG_INCARNATION or NO_SLOT. */
bool  touched[EXTENTS * W];   /* By a reader, since the evictor's clock started. */
byte  heard_by[EXTENTS * W];  /* The processes whose current round has reached the slot. */

/* The manifest: its open extent, and the last one that it names, which may be a successor. */
byte  open;
byte  reserved;
bool  deleted;

/* What each extent starts with. It follows from the final mark of the one before. */
short start[EXTENTS];

/* An Accept that is still on its way after its round was given up. */
byte  late_left = LATE;
byte  late_extent;
short late_mark;

/* Slots are interchangeable, so keeping them sorted saves the search most of its states. */
hidden int i, j, spare;
#define key(x) ((touched[x] << 28) | (held[x] << 12) | \
                (promised[x] << 9) | (gone[x] << 8) | heard_by[x])
#define swap(array) spare = array[j]; array[j] = array[j + 1]; array[j + 1] = spare
inline sort_slots(e) {
  for (i : 1 .. W - 1) {
    for (j : at(e, 0) .. at(e, W - 2)) {
      if
      :: key(j) > key(j + 1) -> swap(promised); swap(held); swap(gone); swap(touched); swap(heard_by)
      :: else
      fi
    }
  };
  skip
}

/* Once every process has left the first extent, what its slots hold no longer tells states apart. */
byte in_first_extent;
inline leave_first_extent() {
  d_step {
    in_first_extent = in_first_extent & ~bit_of(_pid);
    for (j : 0 .. W - 1) {
      if
      :: !in_first_extent -> promised[j] = 0; held[j] = 0; gone[j] = true; touched[j] = false
      :: else
      fi
    };
    skip
  }
}

#ifdef BUG_PROMISED_TWICE
#define would_promise(x, b) ((b) >= promised[x])
#else
#define would_promise(x, b) ((b) > promised[x])
#endif
#define would_accept(x, m) (ballot_of(m) >= promised[x])

inline accept(x, m) {
  promised[x] = ballot_of(m);
#ifdef BUG_LATE_MARK_REPLACES
  held[x] = m
#else
  held[x] = (held[x] -> higher(held[x], m) : m)
#endif
}

#if W == 3
#define ANY_SLOT(step) :: step(0) :: step(1) :: step(2)
#elif W == 4
#define ANY_SLOT(step) :: step(0) :: step(1) :: step(2) :: step(3)
#elif W == 5
#define ANY_SLOT(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)
#endif

/* A round reaches its slots one at a time, in any order, until it has a majority. More slots would
   add nothing: the highest mark of a larger set is the highest of some majority within it. */
#define ROUND_STATE byte extent; byte ballot; short mark; byte heard; bool ok
#define here(s)    at(extent, s)
#define unheard(s) (heard < MAJORITY && !gone[here(s)] && !(heard_by[here(s)] & bit_of(_pid)))

inline hear(s) {
  heard++;
  heard_by[here(s)] = heard_by[here(s)] | bit_of(_pid);
  sort_slots(extent)
}

inline end_round() {
  heard = 0;
  for (j : here(0) .. here(W - 1)) { heard_by[j] = heard_by[j] & ~bit_of(_pid) };
  sort_slots(extent)
}

inline peek_at(s) {
  d_step { unheard(s) -> mark = higher(mark, held[here(s)]); hear(s) }
}

byte evictor;    /* Its process, and whether its latest promises have reported a touch. */
bool saw_touch;
inline promise_at(s) {
  d_step {
    unheard(s) && would_promise(here(s), ballot) ->
    promised[here(s)] = ballot; mark = higher(mark, held[here(s)]);
    saw_touch = saw_touch || (touched[here(s)] && _pid == evictor); hear(s)
  }
}

inline accept_at(s) {
  d_step { unheard(s) && would_accept(here(s), mark) -> accept(here(s), mark); hear(s) }
}

/* Leaves the highest mark of a majority in `mark`. */
inline peek_round() {
  do
  ANY_SLOT(peek_at)
  :: atomic { heard == MAJORITY -> d_step { end_round() }; break }
  od
}

/* Likewise, under any ballot above the caller's last, even one that another has drawn. A round of
   promises that fails only makes slots refuse more, so it is left out: the caller might as well
   have drawn its next ballot at once. */
byte takeovers_left = TAKEOVERS;
#define draw(b) d_step { takeovers_left && ballot < b && b <= BALLOTS -> \
                         takeovers_left--; ballot = b; mark = start[extent] }
inline promise_round() {
  if :: draw(1) :: draw(2) :: draw(3) :: draw(4) fi;
  do
  ANY_SLOT(promise_at)
  :: atomic { heard == MAJORITY -> d_step { end_round() }; break }
  od
}

/* Sends `mark`. It may be given up at any point, even after a majority has accepted: that stands
   for refusals, lost messages and timeouts alike. */
inline accept_round() {
  do
  ANY_SLOT(accept_at)
  :: atomic {
       if
       :: heard == MAJORITY -> ok = true
       :: heard < MAJORITY && late_left && !late_mark ->
            late_left--; late_extent = extent; late_mark = mark
       :: true
       fi;
       d_step { end_round() }; break
     }
  od
}

/* R6, first step: a compare-and-swap names the successor of `extent`, before anything is closed. */
#define can_reserve (open == extent && !deleted && extent + 1 < EXTENTS)
inline reserve() {
#ifndef BUG_CLOSES_WITHOUT_RESERVING
  reserved = extent + 1
#else
  skip
#endif
}

/* R6, second step: the caller takes `mark` for final. Everybody must enter the successor in the same
   state, and etcd must name it already, or nodes would be free to collect its slots. */
#define mark_after(m) make_mark(0, log_of(m), OPEN, owner_of(m))
inline take_for_final() {
  observe(log_of(mark));
  assert(reserved > extent);
  assert(!start[extent + 1] || start[extent + 1] == mark_after(mark));
  start[extent + 1] = mark_after(mark)
}

/* R6, third step: etcd learns the final mark, at any later time or never. */
proctype Sealer() {
  do
  :: d_step { !deleted && open + 1 < EXTENTS && start[open + 1] -> open++ }
  od
}

/* A chosen mark that is closed with no successor has decided the deletion. Anyone may finish it. */
inline finish_deletion() {
  assert(extent + 1 == EXTENTS || !start[extent + 1]);
  assert(!used_since);
  deleted = true
}

inline deliver_at(s) {
  d_step {
    late_mark && !gone[at(late_extent, s)] && would_accept(at(late_extent, s), late_mark) ->
    accept(at(late_extent, s), late_mark); sort_slots(late_extent); late_mark = 0; late_extent = 0
  }
}

proctype Network() {
  do ANY_SLOT(deliver_at) od
}

inline forget(e, s, still_answers) {
  promised[at(e, s)] = 0; held[at(e, s)] = 0; gone[at(e, s)] = !still_answers;
  sort_slots(e)
}

/* R4: one node of the open extent starts again, as a new incarnation. */
inline restart_at(s) {
#ifdef BUG_NEW_INCARNATION_COUNTS
  d_step { forget(open, s, true) }
#else
  d_step { forget(open, s, false) }
#endif
}

proctype Restart() {
  if ANY_SLOT(restart_at) fi
}

/* R13: the slots of the first extent give up their state once the manifest no longer names it:
   after a deletion, or because it ended empty and was dropped by the swap that sealed it. */
#define unnamed (deleted || (open > 0 && log_of(start[1]) == 0))
inline sweep_at(s) {
#ifdef BUG_FREED_SLOT_LOOKS_FRESH
  d_step { unnamed -> forget(0, s, true) }
#else
  d_step { unnamed -> forget(0, s, false) }
#endif
}

proctype Sweep() {
  do ANY_SLOT(sweep_at) od
}
