/* A draft replaces a session, beside two resumes, a deletion, an expiry, a discard and the loss of
 * one of its blocks (R20). The publisher may die at any step, may know only an old tenure because
 * most slots are silent, and its requests may arrive at any later time. Each atomic step is a
 * transaction in etcd or the choice of a mark. drafts.pml has the rival drafts and the link. */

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
bool is_whole = true;
byte requested_for = NONE, renewed_for = NONE;

/* For the assertions only. */
bool has_publisher_ended, was_resumed_later, was_incomplete, is_deleted;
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
  atomic { if :: !is_closed && is_due -> assert(!was_resumed_later); is_closed = true :: else fi }
}

/* Whoever has found the heir whole earlier may still be about to close the mark. */
inline cancel_if_due() {
#ifdef BUG_WITHDRAWS_A_DUE_HEIR
  skip
#else
  atomic { if :: !is_closed && tenure == seen -> tenure++ :: else fi }
#endif
}

#ifdef BUG_WITHDRAWS_A_RENEWED_HEIR
#define has_lapsed heir_of != NONE
#else
#define has_lapsed heir_of == seen
#endif

inline settle() {
  seen = heir_of;
  if
  :: seen != NONE ->
     if :: is_whole -> close_if_due() :: else -> cancel_if_due() fi;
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
  was_incomplete = !is_whole;
#ifndef BUG_BLOCKS_UNCHECKED
  if :: !is_whole -> goto ended :: else fi;
#endif
  if :: requested_for = tenure :: requested_for = 0 fi;
  may_die;
  seen = heir_of;
  if :: seen == NONE -> goto ended :: else fi;
  close_if_due();
  may_die;
  if :: is_closed -> remove_the_old() :: else -> renewed_for = tenure fi;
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

active proctype Steward() { byte seen; end: heir_of != NONE -> settle() }
active proctype Racks() { is_whole = false }

active proctype Discarder() {
  byte seen;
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
active [2] proctype Resumer() {
  atomic { if :: !is_closed -> tenure++; was_resumed_later = has_publisher_ended :: else fi }
}

/* Its first branch is an expiry or an eviction, which looks for no heir. */
active proctype Deleter() {
  bool was_named;
  byte seen;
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
