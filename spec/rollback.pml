/* A rollback of etcd, and the procedure after it (R8). The session's owner goes on writing for as long
   as it finds a majority. Nodes notice the rollback, enter the new epoch and crash at any time, and one
   of them may be forgotten. Applications and the evictor never stop.

   Whatever else the rollback has undone, such as a recovery, leaves these slots as they are. So no
   caller may be served from their votes. */

#define W 3
byte mark[W];    /* The length that the slot remembers. */
bool renewed[W]; /* Its node is in a new incarnation. */
bool entered[W]; /* Its node's anchor has the new epoch. */
bool alarmed[W], forgotten[W];
byte acknowledged;

bool rolled_back, begun; /* etcd has the new epoch. */
bool retraced, recovered;
byte found;           /* The length in the manifest. */

#define is_on(s) (!forgotten[s] && (entered[s] || !alarmed[s]))
#define votes(s) (is_on(s) && !renewed[s])
#define has_a_majority (votes(0) + votes(1) + votes(2) > W / 2)
#define is_gone(s) (forgotten[s] || (entered[s] && renewed[s]))
#define has_lost_it (is_gone(0) + is_gone(1) + is_gone(2) > W / 2)

proctype Node(byte s) {
  do
  :: atomic { rolled_back && !entered[s] -> alarmed[s] = true }
  :: atomic {
       begun && !entered[s] ->
#if defined(BUG_THE_ANCHOR_COMES_FIRST)
       entered[s] = true
#elif !defined(BUG_A_VOTE_OUTLIVES_THE_EPOCH)
       renewed[s] = true
#else
       skip
#endif
     };
     if
#ifdef BUG_THE_ANCHOR_COMES_FIRST
     :: renewed[s] = true
#else
     :: entered[s] = true
#endif
     :: skip  /* It crashes, and starts again. */
     fi
  od
}

active proctype Owner() {
  byte length, s, accepted;
  do
  :: length < 2 ->
     length++; accepted = 0;
     for (s : 0 .. W - 1) {
       atomic { if :: votes(s) -> mark[s] = length; accepted++ :: skip fi }
     };
     if
     :: atomic { accepted > W / 2 -> acknowledged = length; assert(!recovered || found >= length) }
     :: else -> break
     fi
  od
}

/* A gateway reads the epoch with every manifest. */
#ifdef BUG_OLD_MANIFESTS_ARE_SERVED
#define is_readable begun
#else
#define is_readable retraced
#endif

active proctype ApplicationOrEvictor() {
  if
  :: atomic { is_readable && !recovered && has_a_majority -> assert(false) }  /* Silently served. */
#ifdef BUG_IT_IS_LOST_BEFORE_ITS_RECOVERY
  :: atomic { is_readable && !recovered && has_lost_it -> assert(false) }  /* Discarded. */
#endif
  fi
}

active proctype Operator() {
  byte s, highest;
  atomic { run Node(0); run Node(1); run Node(2) };
  rolled_back = true;
  begun = true;
  if :: forgotten[0] = true :: skip fi;
  for (s : 0 .. W - 1) {
    atomic {
      if
      :: forgotten[s]
#ifdef BUG_TESTIMONY_FROM_ANY_EPOCH
      :: !forgotten[s] -> highest = (mark[s] > highest -> mark[s] : highest)
#else
      :: !forgotten[s] && entered[s] -> highest = (mark[s] > highest -> mark[s] : highest)
#endif
#ifdef BUG_A_SILENT_NODE_IS_NOT_AWAITED
      :: s == 1
#endif
      fi
    }
  };
  atomic { found = highest; retraced = true };
  atomic { has_lost_it -> recovered = true; assert(found >= acknowledged) }
}
