/* One session: the mark, the takeover, the roll, deletion and eviction. README.md says what is left out.
   check.py sets the cast and the bounds below, and plants the bugs. */

#ifndef W
#define W 3        /* Slots of an extent. */
#endif
#ifndef EXTENTS
#define EXTENTS 2
#endif
#ifndef BALLOTS
#define BALLOTS 2  /* Above 0, in each extent. */
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 2  /* Runs of R5 that get their promises, by anyone, in all. */
#endif
#ifndef LATE
#define LATE 0     /* Accepts that arrive after their round has ended. */
#endif
#ifndef RESTARTS
#define RESTARTS false
#endif
#ifndef SWEEPS
#define SWEEPS false
#endif

#include "promises.pml"
#include "register.pml"

inline read_stale_manifest() {
  if
  :: true
  :: extent < 1 && open >= 1 -> extent = 1; leave_first_extent()
  :: extent < 2 && open >= 2 -> extent = 2; leave_first_extent()
  fi
}

#define with_ballot(m, c, o) make_mark(ballot, log_of(m), c, o)
#define unsent (writes & ~writes_in(log_of(mark)))
#define first_of(set) ((set) & 2 -> 1 : ((set) & 4 -> 2 : 3))
#define shows_closed(s) closed(held[here(s)])
#define shows_rival(s) (ballot_of(held[here(s)]) > ballot && owner_of(held[here(s)]) != me)

/* A handle that creates the session (me == 1) or resumes it, and then makes `writes` (a set) and
   `reads` (a count), and rolls if it likes and `rolls` allows. */
proctype Owner(byte me; byte writes; byte reads; bool rolls) {
  ROUND_STATE;
  CALL_STATE;
  byte called;    /* Writes that the caller has asked for. */
  byte replaces;  /* Owners at the time of the call to resume. */
  bool resuming, reading;
#ifdef BUG_READ_PICKS_FIRST
  byte acknowledged;
#endif

  atomic {
    if
    :: me == 1 -> mark = start[0]; goto working
    :: else ->
         resuming = true; replaces = owners; rivals = rivals | bit_of(me);
         begin_call(deleted); begin_use(RESUME_BY(me));
         read_stale_manifest()
    fi
  }

take_over:  /* R5, for a resumer, and for an owner that was refused (R7). */
  if
  :: promise_round()
  :: atomic { deleted || open > extent -> goto moved }
  fi;
  atomic {
#if defined(BUG_RESUMER_REOPENS)
    mark = with_ballot(mark, (resuming -> OPEN : ending_of(mark)), (resuming -> me : owner_of(mark)))
#elif defined(BUG_OWNER_IGNORES_NAME)
    mark = with_ballot(mark, ending_of(mark), (closed(mark) -> owner_of(mark) : me))
#else
    mark = with_ballot(mark, ending_of(mark), (resuming && !closed(mark) -> me : owner_of(mark)))
#endif
#ifdef BUG_RESUMER_SKIPS_WRITE_BACK
    ; if :: resuming && !closed(mark) -> goto chosen :: else fi
#endif
  }

send:
  accept_round();
  atomic {
    if
    :: ok -> ok = false
    :: !ok -> goto refused
    :: !ok && !resuming && owner_of(mark) == me && !closed(mark) -> goto working  /* Pipelining. */
    fi;
chosen:  /* A majority hold `mark`. The writes in it are acknowledged (R2). */
    observe(log_of(mark)); answer_uses(writes_in(log_of(mark)));
    if
    :: !resuming && owner_of(mark) != me ->
         fail_definitely(called & ~writes_in(log_of(mark)));
         goto fenced
    :: else
    fi;
    if
    :: ending_of(mark) == ROLLS -> goto follow
    :: ending_of(mark) == DELETES ->
#ifndef BUG_CLOSED_FOR_DELETION_IS_NOT_FOUND
         finish_deletion();
#endif
         assert(deleted);  /* Otherwise a create that comes next would be told that it exists. */
         goto moved
    :: else
    fi;
    if
    :: resuming ->
         answer_call(log_of(mark)); answer_uses(RESUME_BY(me));
         deposed = deposed | replaces; owners = owners | bit_of(me); replaces = 0; resuming = false
#ifdef BUG_READ_PICKS_FIRST
    :: reading -> answer_call(acknowledged); reading = false
#else
    :: reading -> answer_call(log_of(mark)); reading = false  /* R10 */
#endif
    :: else
    fi;
#ifdef BUG_READ_PICKS_FIRST
    acknowledged = log_of(mark);
#endif
    goto working
  }

working:  /* `mark` is open, and the latest that this owner has sent. */
  atomic {
    if
    :: unsent ->
         if
         :: !(called & bit_of(first_of(unsent))) && is_deposed(me) ->
              fail_definitely(bit_of(first_of(unsent)))
         :: else
         fi;
         begin_use(bit_of(first_of(unsent)) & ~called);
         called = called | bit_of(first_of(unsent));
         mark = make_mark(ballot, plus(log_of(mark), first_of(unsent)), OPEN, me)
    :: reads && !reading -> reads--; reading = true; begin_call(is_deposed(me))
    :: reading
    :: rolls && can_reserve -> rolls = false; reserve(); mark = with_ballot(mark, ROLLS, me)
    fi;
    goto send
  }

follow:  /* R6. The final mark names the next extent, so going there needs nothing from etcd. */
#ifdef BUG_CLOSED_MARK_CONFIRMS
  if
  :: atomic { reads -> begin_call(is_deposed(me)) };
     accept_round();
     atomic { ok -> answer_call(log_of(mark)); goto done }
  :: true
  fi;
#endif
  atomic { take_for_final(); mark = 0; extent++; goto arrived };

learn_final_mark:  /* R7. An owner finds that a majority hold another's closed mark. */
  peek_round();
  accept_round();
  atomic {
    if
    :: ok && closed(mark) -> ok = false; goto chosen
    :: else -> ok = false; mark = 0; goto take_over
    fi
  }

refused:
  atomic {
    mark = 0;
    if
    :: goto take_over
    :: deleted || open > extent -> goto moved  /* R8: a linearizable read of the manifest. */
    :: !resuming && (shows_closed(0) || shows_closed(W / 2) || shows_closed(W - 1)) ->
#ifdef BUG_FOLLOWS_ONE_SLOTS_MARK
         mark = held[here(W - 1)];
         if :: ending_of(mark) == ROLLS -> goto chosen :: else -> mark = 0 fi;
#endif
         goto learn_final_mark
#ifdef BUG_FOLLOWS_INTO_SAME_EXTENT
    :: !resuming -> goto moved
#endif
    :: !resuming && (shows_rival(0) || shows_rival(1) || shows_rival(W / 2) || shows_rival(W - 2) ||
                     shows_rival(W - 1)) ->
         /* That mark may never be chosen, so the writes already sent stay in doubt. */
#ifdef BUG_ONE_VOTE_DECIDES_WRITES
         fail_definitely(called & ~writes_in(log_of(held[here(W - 1)])));
#endif
         goto fenced
    fi;
moved:
    if
    :: deleted && resuming -> goto done
    :: deleted && !resuming -> goto fenced
    :: else -> extent = open
    fi;
arrived:
    if
#ifndef BUG_FOLLOWS_ANOTHER_OWNER
    :: !resuming && owner_of(start[extent]) != me ->
         fail_definitely(called & ~writes_in(log_of(start[extent])));
         goto fenced
#endif
    :: else
    fi;
    leave_first_extent();
#ifndef BUG_BALLOT_CARRIED_OVER
    ballot = 0;
#endif
    if
    /* R7: ballot 0 of a later extent is the named owner's, whoever published it. */
    :: !resuming -> mark = with_ballot(start[extent], OPEN, me); goto working
#ifdef BUG_RESUMER_USES_BALLOT_0
    :: resuming -> mark = with_ballot(start[extent], OPEN, me); goto send
#endif
    :: goto take_over
    fi
  }

fenced:
  atomic {
    answer_fenced(me);
done:  /* Forgetting everything makes equal states of all the ways to end. */
    leave_first_extent();
    extent = 0; ballot = 0; mark = 0; called = 0; floor = 0; writes = 0; reads = 0; rolls = false;
    replaces = 0; resuming = false; reading = false; must_fail = false
  }
}

/* Rolls the session, or deletes it. Either closes in R5's second round and keeps the owner, and
   either completes the other's closed mark if it finds one. */
proctype Closer(bool deletes) {
  ROUND_STATE;
  atomic { read_stale_manifest(); rivals = rivals | deletes }
#ifdef BUG_DELETE_WITHOUT_CLOSING
  if :: atomic { deletes -> deleted = true; goto done } :: else fi;
#endif
  if
  :: deletes
  :: atomic { !deletes && can_reserve -> reserve() }
  fi;
again:
  promise_round();
  atomic {
#ifdef BUG_SEALS_CLOSED_MINORITY
    if :: closed(mark) -> goto commit :: else fi;
#endif
#ifdef BUG_CLOSER_REPLACES_ENDING
    mark = with_ballot(mark, (deletes -> DELETES : ROLLS), owner_of(mark))
#else
    mark = with_ballot(mark, (closed(mark) -> ending_of(mark) : (deletes -> DELETES : ROLLS)),
                       owner_of(mark))
#endif
  }
  accept_round();
  atomic {
    if
    :: !ok -> mark = 0; goto again
    :: else -> ok = false
    fi
  }
commit:
  atomic {
    if
#ifdef BUG_DELETE_IGNORES_ROLL
    :: deletes -> deleted = true
#endif
    :: ending_of(mark) == DELETES -> finish_deletion()
    :: ending_of(mark) == ROLLS -> take_for_final()
    fi;
done:
    leave_first_extent(); extent = 0; ballot = 0; mark = 0
  }
}

/* R12. A node notes the mark in its own slot, which need not be the chosen one, and starts a clock.
   At any later time it deletes the session if R5 finds the same ballot and length, and no slot
   reports a touch since then. Otherwise it writes the mark back as it is. Expiry is the same, but
   starts from a chosen mark. */
#define is_unchanged \
  (ballot_of(mark) == ballot_of(idle) && length(log_of(mark)) == length(log_of(idle)))
#if defined(BUG_EVICTION_DOES_NOT_COMPARE)
#define is_idle true
#elif defined(BUG_EVICTION_COMPARES_LENGTH_ONLY)
#define is_idle (length(log_of(mark)) == length(log_of(idle)))
#elif defined(BUG_EVICTION_COMPARES_BALLOT_ONLY)
#define is_idle (ballot_of(mark) == ballot_of(idle))
#elif defined(BUG_EVICTION_IGNORES_TOUCHES)
#define is_idle is_unchanged
#else
#define is_idle (is_unchanged && !saw_touch)
#endif
#define note_slot(s) idle = higher(start[extent], held[here(s)])
proctype Evictor() {
  ROUND_STATE;
  short idle;
  atomic {
    read_stale_manifest(); rivals = rivals | 1;
    if ANY_SLOT(note_slot) fi;
    idle_clock_runs = true; evictor = _pid
  }
again:
  promise_round();
  atomic {
    mark = with_ballot(mark, (!closed(mark) && is_idle -> DELETES : ending_of(mark)), owner_of(mark));
    saw_touch = false
  }
  accept_round();
  atomic {
    if
    :: !ok -> mark = 0; goto again
    :: ok && ending_of(mark) == DELETES -> finish_deletion()
    :: ok && ending_of(mark) == ROLLS -> take_for_final()
    :: else
    fi;
    leave_first_extent(); extent = 0; ballot = 0; mark = 0; idle = 0; ok = false
  }
}

/* A read-only handle (R10). */
proctype Reader(byte reads) {
  ROUND_STATE;
  CALL_STATE;
next_read:
  atomic { reads--; begin_call(deleted); read_stale_manifest(); mark = start[extent] }
look:
  peek_round();
#ifdef BUG_READER_SKIPS_WRITE_BACK
  goto chosen;
#endif
write_back:
  accept_round();
  if
  :: atomic { ok -> ok = false; goto chosen }
  :: !ok
  fi;
take_over:
  promise_round();
  atomic { mark = with_ballot(mark, ending_of(mark), owner_of(mark)); goto write_back }
chosen:
  atomic {
    if
#ifndef BUG_READER_TRUSTS_CLOSED
    :: ending_of(mark) == DELETES -> finish_deletion(); reads = 0; ballot = 0; mark = 0
    :: ending_of(mark) == ROLLS ->
         take_for_final();
         extent++; leave_first_extent(); ballot = 0; mark = start[extent]; goto look
#endif
    :: else -> answer_call(log_of(mark)); ballot = 0; mark = 0
    fi;
    if
    :: reads -> goto next_read
    :: else -> leave_first_extent(); extent = 0
    fi
  }
}

/* R12. A reader that opens the session with a touch. It leaves the mark alone if its majority agree
   on it, and have promised nothing higher. `ballot` is the highest promise that it has heard of. */
inline touch_at(s) {
  d_step {
    unheard(s) ->
    touched[here(s)] = idle_clock_runs;
    ballot = (promised[here(s)] > ballot -> promised[here(s)] : ballot);
    agree = agree && (heard == 0 || rank(higher(start[extent], held[here(s)])) == rank(mark));
    mark = higher(mark, held[here(s)]); hear(s)
  }
}

proctype Toucher() {
  ROUND_STATE;
  bool agree;
  atomic { begin_use(TOUCH); read_stale_manifest() }
look:
  atomic { mark = start[extent]; ballot = 0; agree = true }
  do
  ANY_SLOT(touch_at)
  :: atomic { heard == MAJORITY -> d_step { end_round() }; break }
  od;
  if
#ifndef BUG_TOUCH_IGNORES_PROMISES
  :: ballot > ballot_of(mark) -> if :: goto look :: goto take_over fi
#endif
  :: else -> if :: agree -> goto chosen :: else fi
  fi;
write_back:
  accept_round();
  if
  :: atomic { ok -> ok = false; goto chosen }
  :: !ok -> goto look
  :: !ok
  fi;
take_over:
  promise_round();
  atomic { mark = with_ballot(mark, ending_of(mark), owner_of(mark)); goto write_back }
chosen:
  atomic {
    if
    :: ending_of(mark) == DELETES -> finish_deletion()
    :: ending_of(mark) == ROLLS -> take_for_final(); extent++; leave_first_extent(); goto look
    :: else -> observe(log_of(mark)); answer_uses(TOUCH)
    fi;
    leave_first_extent(); extent = 0; ballot = 0; mark = 0; agree = false
  }
}

init {
  atomic {
    start[0] = make_mark(0, 0, OPEN, 1);
    owners = bit_of(1);
    CAST;
    in_first_extent = bit_of(_nr_pr) - 2;
    if :: EXTENTS > 1 -> run Sealer() :: else fi;
    if :: LATE -> run Network() :: else fi;
    if :: RESTARTS -> run Restart() :: else fi;
    if :: SWEEPS -> run Sweep() :: else fi
  }
}
