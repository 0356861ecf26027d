/* A first holder confirms its copy of a manifest by one key, in place of reading it again. Any node
   may move a slot at any time, its swap may take effect after it has stopped waiting, hints may be
   lost, and a roll makes the other node the first holder.

   A copy that is confirmed must name the slot's holder, or else that node's failure would go
   unnoticed. After a roll the copy is not relied on: the new extent's holders read it by themselves. */

#define REVISIONS 7
#define NOBODY 0

typedef Manifest { byte first, holder, incoming, changed_at }
Manifest etcd, copy[2];
byte as_of[2];      /* The revision at which the copy was last known to be the latest. */
byte key[2];        /* The revision of each node's key. */
byte revision = 1;
byte last_node = 1; /* Each move is to a new node. */

#define has_room (revision < REVISIONS)

inline read(me) {
  copy[me].first = etcd.first; copy[me].holder = etcd.holder; copy[me].incoming = etcd.incoming;
  copy[me].changed_at = etcd.changed_at; as_of[me] = revision
}

inline commit(me) {
  revision++; etcd.changed_at = revision;
#ifndef BUG_A_DEPUTY_WRITES_NO_KEY
  if :: etcd.first != me -> key[etcd.first] = revision :: else fi
#endif
}

#ifdef BUG_A_MOVE_UNDER_WAY_IS_TRUSTED
#define is_own(me) (copy[me].first == me)
#else
#define is_own(me) (copy[me].first == me && copy[me].incoming == NOBODY)
#endif

proctype Node(byte me) {
end:
  do
  :: d_step { read(me) }  /* By a hint, a sweep, or the answer to a swap. */
  /* A swap applies only to the slots of the copy from which it was planned. */
  :: d_step { has_room && copy[me].holder == etcd.holder && copy[me].incoming == etcd.incoming ->
       if
       :: etcd.incoming == NOBODY -> last_node++; etcd.incoming = last_node
       :: else -> etcd.holder = etcd.incoming; etcd.incoming = NOBODY
       fi;
       commit(me) }
  :: d_step { is_own(me) && key[me] <= as_of[me] ->
       assert(etcd.first != me || copy[me].holder == etcd.holder) }
  od
}

proctype Roll() {
end:
  d_step { has_room -> revision++; etcd.changed_at = revision; etcd.first = 1 }
}

init {
  atomic {
    etcd.holder = 1; etcd.changed_at = 1; read(0); read(1);
    run Node(0); run Node(1); run Roll()
  }
}
