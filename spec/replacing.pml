/* A draft replaces a session, beside two resumes, a deletion, an expiry, a discard, a power cut of
 * the session's nodes, and the loss of one of the draft's blocks (R20). The publisher may die at any
 * step, may know only an old tenure because most slots are silent, and its requests may arrive at
 * any later time. Each atomic step is a transaction in etcd, the choice of a mark, or an exact recovery. A
 * power cut lasts longer than a check of the heir. drafts.pml has the rival drafts and the link. */

/* With a power cut, the publisher goes on after its renewal, and the deletion and one resume are
 * left out to keep the search small. */
#ifndef POWER_CUTS
#define POWER_CUTS 0
#endif

#define FREE 0
#define OLD 1
#define NEW 2
#define NONE 9

mtype = { GONE, DRAFT, LIVE };
mtype stage = DRAFT; /* Of the new session. */
byte name = OLD;
byte heir_of = NONE; /* The tenure for which the old session's manifest names the heir. */

byte tenure; /* The old session's mark. */
bool is_closed;
bool is_on_disks; /* Its votes only testify (R27), so no mark can be read until it is recovered. */
bool was_cut;
bool is_whole = true;
byte requested_for = NONE, renewed_for = NONE;

/* For the assertions only. */
bool has_publisher_ended, was_resumed_later, was_incomplete, is_deleted;
bool is_known_unfit; /* It has lost its block during the power cut, or was cancelled for that. */
bool was_named_for[6];
bool named_since_the_deletion; /* By a late request, which then takes effect after it. */

#ifdef BUG_LINKS_A_LAPSED_HEIR
#define inherits (heir_of != NONE)
#else
#define inherits (heir_of == tenure)
#endif

/* A resume may have gone to the heir without the link. */
#ifdef BUG_FOLLOWS_A_LAPSED_HEIR
#define may_be_in_use is_closed
#else
#define may_be_in_use (is_closed && was_named_for[tenure])
#endif

inline name_the_heir(it) { heir_of = it; was_named_for[it] = true; named_since_the_deletion = true }
inline withdraw() { assert(!may_be_in_use); heir_of = NONE; stage = DRAFT }

inline remove_the_old() {
  do
  :: atomic { name == OLD && heir_of != NONE && !inherits -> withdraw() }
  :: atomic { name == OLD && inherits -> assert(!was_resumed_later); name = NEW; heir_of = NONE }
  :: atomic { name == OLD && heir_of == NONE -> assert(is_deleted); name = FREE }
  :: name != OLD -> break
  od
}

#ifdef BUG_HEIR_OF_ANY_TENURE
#define is_due true
#else
#define is_due tenure == seen
#endif

inline close_if_due() {
  atomic {
    if
    :: !is_closed && is_due && was_cut == checked_after_the_cut ->
       assert(!was_resumed_later && !is_known_unfit);
       is_closed = true
    :: else
    fi;
    checked_after_the_cut = false
  }
}

/* Whoever has found the heir whole earlier may still be about to close the mark. */
inline cancel_if_due() {
#ifdef BUG_WITHDRAWS_A_DUE_HEIR
  skip
#else
  atomic {
    is_on_disks = false;
    if :: !is_closed && tenure == seen -> tenure++; is_known_unfit = POWER_CUTS :: else fi
  }
#endif
}

#ifdef BUG_DISKS_COUNT_AS_LOST
#define is_fit (is_whole || is_on_disks)
#define look_at_the_mark checked_after_the_cut = was_cut
#else
#define is_fit is_whole
#define look_at_the_mark atomic { is_on_disks = false; checked_after_the_cut = was_cut }
#endif

#ifdef BUG_WITHDRAWS_A_RENEWED_HEIR
#define has_lapsed heir_of != NONE
#else
#define has_lapsed heir_of == seen
#endif

inline settle() {
  seen = heir_of;
  if
  :: seen != NONE ->
#if POWER_CUTS
     do
     :: look_at_the_mark;
        if :: is_fit -> close_if_due() :: else -> cancel_if_due(); break fi;
        if :: is_closed || tenure != seen -> break :: else fi
     od;
#else
     if :: is_fit -> close_if_due() :: else -> cancel_if_due() fi;
#endif
     if
     :: is_closed -> remove_the_old()
     :: else -> atomic { if :: has_lapsed -> withdraw() :: else fi }
     fi
  :: else
  fi
}

#define may_die if :: goto ended :: skip fi

active proctype Publisher() {
  byte seen;
  bool checked_after_the_cut;
  was_incomplete = !is_whole;
#ifndef BUG_BLOCKS_UNCHECKED
  if :: !is_whole -> goto ended :: else fi;
#endif
  if :: requested_for = tenure :: requested_for = 0 fi;
  may_die;
again:
  seen = heir_of;
  if :: seen == NONE -> goto ended :: else fi;
#if POWER_CUTS
  look_at_the_mark;
#endif
#ifndef BUG_PUBLISHER_CHECKS_ONCE
  if :: !is_fit -> goto ended :: else fi;
#endif
  close_if_due();
  may_die;
  if
  :: is_closed -> remove_the_old()
  :: !is_closed && renewed_for == NONE -> renewed_for = tenure; if :: POWER_CUTS -> goto again :: else fi
  :: else
  fi;
ended:
  has_publisher_ended = true
}

active [2] proctype Gateway() {
end:
  requested_for != NONE;
  atomic {
    if
    :: stage == DRAFT && name == OLD -> assert(!was_incomplete); stage = LIVE; name_the_heir(requested_for)
    :: else
    fi
  }
}

active proctype Renewal() {
end:
  renewed_for != NONE;
  atomic { if :: heir_of == requested_for -> name_the_heir(renewed_for) :: else fi }
}

active proctype Steward() { byte seen; bool checked_after_the_cut; end: heir_of != NONE -> settle() }
active proctype Racks() { atomic { is_whole = false; is_known_unfit = is_on_disks } }
active [POWER_CUTS] proctype Power() { atomic { was_cut = true; is_on_disks = true } }

active proctype Discarder() {
  byte seen;
  bool checked_after_the_cut;
  has_publisher_ended;
  do
  :: atomic { stage != LIVE -> stage = GONE }; break
  :: atomic { stage == LIVE && heir_of == NONE -> assert(name == NEW) }; break
  :: stage == LIVE && heir_of != NONE ->
#ifdef BUG_DISCARD_LEAVES_THE_OLD
     assert(name != OLD);
#endif
     settle()
  od
}

/* Its manifest may be older than the heir, so it does nothing but claim the mark. */
active [2 - POWER_CUTS] proctype Resumer() {
  atomic {
    is_on_disks = false;
    if :: !is_closed -> tenure++; was_resumed_later = has_publisher_ended :: else fi
  }
}

/* Its first branch is an expiry or an eviction, which looks for no heir. */
active [1 - POWER_CUTS] proctype Deleter() {
  bool was_named;
  byte seen;
  bool checked_after_the_cut;
  if
  :: name == OLD -> atomic { is_deleted = true; is_closed = true }; remove_the_old(); goto done
  :: skip
  fi;
  was_named = heir_of != NONE;
  named_since_the_deletion = false;
#ifndef BUG_DELETION_IGNORES_THE_HEIR
  settle();
#endif
  if
  :: name == OLD -> atomic { is_deleted = true; is_closed = true }; remove_the_old()
  :: atomic { name == NEW -> is_deleted = true; stage = GONE; name = FREE }
  fi;
  assert(!was_named || named_since_the_deletion || name == FREE);
done:
  skip
}
