/* A node frees a deleted session's slot on the deleter's hint, without asking etcd (R13). The
   deletion may be overtaken or fail, a second session takes the name, and etcd may be rolled back.
   Each atomic step is one transaction in etcd, or one turn of the node. session.pml has the rounds
   that choose a mark, and freeing.pml the proofs that a node reads itself. */

#define NONE 0
#define FIRST 1
#define SECOND 2

byte named = FIRST;  /* The id of the manifest that etcd has under the name. */
bool has_slot[3];
bool has_mark[3];    /* The node has accepted a deletion's mark, which need not be chosen. */
bool is_hinted[3];   /* Such a hint may arrive at any later time, and more than once. */
byte era_of_hint[3];
byte era;            /* It changes when the operator accepts a rollback. */
bool has_alarm;      /* Until then. A node that has yet to notice counts as before the rollback. */

bool is_removed[3];  /* For the assertion only. */

inline announce(id) { is_hinted[id] = true; era_of_hint[id] = era }

#ifdef FALSE_HINTS
/* Of a session that nobody is deleting. Beside a deletion's mark, a false hint would be believed. */
proctype Deleter(byte id) { atomic { announce(id) } }
#else
proctype Deleter(byte id) {
  byte began_in;
  atomic { named == id -> began_in = era };
  if :: has_mark[id] = true :: skip fi;
  atomic {
    if
    :: named == id && era == began_in && !has_alarm -> named = NONE; is_removed[id] = true; announce(id)
    :: true  /* A resume has overtaken the mark, or etcd has not applied the swap. */
#ifdef BUG_HINT_AFTER_A_FAILED_SWAP
       -> announce(id)
#endif
    fi
  }
}
#endif

/* A node agrees to its slot before the manifest exists. */
proctype Creator() {
  has_slot[SECOND] = true;
  atomic { named == NONE && !has_alarm -> named = SECOND }
}

/* The snapshot has the first session. It is recovered and written again, if its slots remain. */
proctype Rollback() {
  atomic { named = FIRST; is_removed[FIRST] = false; has_alarm = true };
  atomic { era++; has_alarm = false }
}

#define is_of_this_era(id) (era_of_hint[id] == era)
#if defined(BUG_THE_MARK_IS_ENOUGH)
#define is_proved(id) (has_mark[id] && is_of_this_era(id) && !has_alarm)
#elif defined(BUG_THE_HINT_IS_ENOUGH)
#define is_proved(id) (is_hinted[id] && is_of_this_era(id) && !has_alarm)
#elif defined(BUG_A_HINT_OUTLIVES_ITS_ERA)
#define is_proved(id) (has_mark[id] && is_hinted[id] && !has_alarm)
#else
#define is_proved(id) (has_mark[id] && is_hinted[id] && is_of_this_era(id) && !has_alarm)
#endif

inline give_up(id) { assert(!has_slot[id] || is_removed[id]); has_slot[id] = false }

proctype Collector(byte id) {
  atomic {
    has_slot[id] && is_proved(id) ->
#ifndef BUG_THE_NAME_IS_ENOUGH
    if :: has_slot[FIRST + SECOND - id] -> goto asks_etcd :: else fi;
#endif
    give_up(FIRST); give_up(SECOND)
  };
asks_etcd:
  skip
}

init {
  atomic {
    has_slot[FIRST] = true;
    run Deleter(FIRST); run Deleter(SECOND); run Creator(); run Rollback();
    run Collector(FIRST); run Collector(SECOND)
  }
}
