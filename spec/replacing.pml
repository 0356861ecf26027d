/* A draft replaces a session, beside a resume, a deletion, a discard and the loss of one of its blocks
 * (R20). The publisher may die at any step, and its request may arrive at any later time. Each atomic
 * step is a transaction in etcd or the choice of a mark. The old session's majority answers throughout.
 * drafts.pml has the rival drafts and the link. */

#define FREE 0
#define OLD 1
#define NEW 2

mtype = { GONE, DRAFT, LIVE };
mtype stage = DRAFT; /* Of the new session. */
byte name = OLD;
bool has_heir;

bool is_warned, is_closed; /* The old session's mark. */
bool is_whole = true;
bool is_requested;

/* For the assertions only. */
bool has_publisher_ended, was_resumed_later, was_incomplete;

inline decide() {
  atomic {
    if
    :: stage == DRAFT && name == OLD ->
       assert(!was_resumed_later && !was_incomplete);
       stage = LIVE; has_heir = true
    :: else
    fi
  }
}

inline delete_the_old() {
  is_closed = true;
  atomic { if :: name == OLD -> name = (has_heir -> NEW : FREE) :: else fi }
}

inline finish_if_decided() { if :: has_heir -> delete_the_old() :: else fi }
inline discard() { atomic { if :: stage == DRAFT -> stage = GONE :: else fi } }
#define may_die if :: goto ended :: skip fi

active proctype Publisher() {
  was_incomplete = !is_whole;
#ifndef BUG_BLOCKS_UNCHECKED
  if :: !is_whole -> goto ended :: else fi;
#endif
  may_die;
#ifndef BUG_NO_WARNING
  is_warned = true;
#endif
  may_die;
  is_requested = true;
  may_die;
  finish_if_decided();
ended:
  has_publisher_ended = true
}

active proctype Gateway() { end: is_requested -> decide() }
active proctype Steward() { end: has_heir -> delete_the_old() }
active proctype Racks() { is_whole = false }

active proctype Discarder() {
  has_publisher_ended;
  discard();
  if
  :: stage == LIVE ->
#ifndef BUG_DISCARD_LEAVES_THE_OLD
     finish_if_decided();
#endif
     assert(name != OLD)
  :: else
  fi
}

/* Its first manifest may be older than the decision, so it goes by the mark alone. */
active proctype Resumer() {
  bool is_later, is_settled;
  is_later = has_publisher_ended;
claim:
  atomic {
    if
    :: is_closed -> goto done
    :: !is_closed && (!is_warned || is_settled) ->
       is_warned = false; was_resumed_later = is_later;
       assert(!(is_later && has_heir));
       goto done
    :: else
    fi
  };
#ifndef BUG_RESUME_ONLY_LOOKS
  if :: is_whole -> decide() :: else -> discard() fi;
#endif
  finish_if_decided();
  is_settled = true;
  goto claim;
done:
  skip
}

active proctype Deleter() {
  bool was_decided;
  byte holder;
  was_decided = has_heir;
#ifndef BUG_DELETION_IGNORES_THE_HEIR
  finish_if_decided();
#endif
  holder = name;
  if
  :: holder == OLD -> delete_the_old()
  :: holder == NEW -> atomic { stage = GONE; name = FREE }
  :: else
  fi;
  assert(!was_decided || name == FREE)
}
