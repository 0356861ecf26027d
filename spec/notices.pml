/* R2 for one block at the edge of the critical window, and one spare slot of its sealed extent. The
   slot moves from node OLD to node NEW, or the move is called off. The block needs a fragment there
   once the session is short. Stewards have manifests of any age, and each step may come arbitrarily
   late. Any two majorities of an open extent share a vote (R3), so its votes are one register here. */

#define OLD 1
#define NEW 2
#define BOTH 3

/* The manifest. */
byte revision = 1;
byte named = OLD;
byte open;

bool is_long = true;
byte has;             /* The nodes with the fragment. One that was taken out may keep it for long. */
bool is_protected;
#define check_parity assert(!is_protected || (has & named))

/* The notice in the votes of each open extent. */
byte noticed_at[2], noticed[2];
inline give_notice(extent, at, nodes) {
  if
  :: at > noticed_at[extent] -> noticed_at[extent] = at; noticed[extent] = nodes
  :: at == noticed_at[extent] -> noticed[extent] = noticed[extent] | nodes
  :: else
  fi
}

active proctype Truncate() { is_long = false }
active proctype Roll() { atomic { open = 1; revision++ } }
active proctype BeginMove() { atomic { named = BOTH; revision++ } }
/* Any steward's task, however stale its plan. */
active [2] proctype Rebuild() { if :: has = has | OLD :: has = has | NEW fi }
#ifdef BUG_A_RESTART_FORGETS_THE_NOTICE
active proctype Restart() { atomic { noticed_at[0] = 0; noticed[0] = 0 } }
#endif

active [2] proctype Clearance() {
  byte at, extent, going;
  bool is_bulk, keeps_a_copy;
end:
  atomic {
    named == BOTH -> at = revision; extent = open; is_bulk = is_long;
    if :: going = OLD :: going = NEW fi
  };
#define list keeps_a_copy = (has != going)
#ifdef BUG_CLEARANCE_LISTS_BEFORE_ITS_NOTICE
  list;
#endif
#ifndef BUG_CLEARANCE_GIVES_NO_NOTICE
  atomic { give_notice(extent, at, going) };
#endif
#ifndef BUG_CLEARANCE_IGNORES_THE_LENGTH
  if :: is_bulk && !is_long -> goto refused :: else fi;
#endif
#ifndef BUG_CLEARANCE_LISTS_BEFORE_ITS_NOTICE
  list;
#endif
#ifdef BUG_SWAP_OUTLASTS_ITS_MANIFEST
#define may_swap (named == BOTH)
#else
#define may_swap (revision == at)
#endif
  atomic {
    if
    :: (is_bulk || keeps_a_copy) && may_swap -> named = BOTH - going; revision++; check_parity
    :: else
    fi
  };
refused:
  skip
}

/* A steward that is behind, or whose extent has been closed, can count on no node. */
inline hear() {
  atomic {
    give_notice(extent, at, 0);
    leaving = noticed[extent];
    nodes = (extent == open && noticed_at[extent] == at -> nodes : 0)
  }
}

active proctype Verdict() {
  byte at, extent, nodes, leaving;
  atomic { at = revision; extent = open; nodes = named };
  !is_long;
#ifdef BUG_VERDICT_HEARS_BEFORE_IT_LISTS
  hear();
  nodes = nodes & has;
#else
  nodes = nodes & has;
  hear();
#endif
  atomic { is_protected = is_protected || nodes == BOTH || (nodes & ~leaving); check_parity }
}
