/* Two drafts are published under one name, while stewards give them up, sessions are deleted, and a
 * reader follows the link (R20). Each atomic step is a transaction in etcd. Fencing is left to
 * session.pml, since a deletion removes the manifest only after it. */

#define FREE 0
#define OLD 1 /* A session that is stored under the name itself. 2 and 3 are the drafts. */

mtype = { GONE, DRAFT, LIVE, REFUSED };
mtype stage[4];
byte heir[4];
byte name = OLD; /* The manifest or the link that the name's key has. */
bool was_removed; /* By a user. */
bool was_told_exists[4];

inline erase(session) {
  stage[session] = GONE;
  if
  :: heir[session] != 0 -> name = heir[session]
  :: heir[session] == 0 && session == OLD -> name = FREE
  :: else
  fi
}

/* The link and its session are read one after the other. */
inline resolve(holder) {
  do
  :: holder = name;
     if
     :: holder == FREE || stage[holder] != GONE -> break
     :: else ->
#ifdef BUG_UNLINK_UNCHECKED
        name = FREE
#else
        atomic { if :: name == holder -> name = FREE :: else fi }
#endif
     fi
  od
}

/* One copy of a request, which may be arbitrarily late. */
proctype Publish(byte me; bool replaces) {
  byte holder;
  resolve(holder);
  atomic {
#ifndef BUG_STAGE_UNCHECKED
    stage[me] == DRAFT &&
#endif
    holder != me &&
    (holder == FREE -> name == FREE : stage[holder] != GONE && (heir[holder] == 0 || !replaces));
    if
    :: holder != FREE && !replaces ->
       was_told_exists[me] = true;
#ifndef BUG_REFUSAL_UNRECORDED
       stage[me] = REFUSED
#endif
    :: else ->
       stage[me] = (stage[me] == DRAFT -> LIVE : stage[me]);
       if :: holder == FREE -> name = me :: else -> heir[holder] = me fi
    fi
  }
}

proctype Steward(byte session) {
  atomic { stage[session] != GONE && (stage[session] != LIVE || heir[session] != 0) -> erase(session) }
}

proctype Deleter() {
  byte holder;
  resolve(holder);
  atomic { holder != FREE && stage[holder] != GONE -> was_removed = true; erase(holder) }
}

proctype Reader() {
  byte holder;
  resolve(holder);
  assert(holder != FREE || was_removed);
  assert(holder == FREE || (stage[holder] != DRAFT && !was_told_exists[holder]))
}

init {
  bool replaces;
  atomic {
    stage[OLD] = LIVE; stage[2] = DRAFT; stage[3] = DRAFT;
    if :: replaces = true :: skip fi;
    run Publish(2, true); run Publish(3, replaces); run Publish(3, replaces);
    run Steward(OLD); run Steward(2); run Steward(3); run Deleter(); run Reader()
  }
}
