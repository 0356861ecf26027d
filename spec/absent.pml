/* The node of an absent slot (R3), which may lose its memory at any time. The slot never votes after
 * it has said that it is gone, and never forgets a vote. With ROLLBACK, etcd loses the roll for which
 * the node has freed the slot, and the node must then not vote in it anew (R28). */
bool is_open = true, has_its_votes = true, holds, is_voter, is_asking, proof_says_open, is_denied;
bool has_voted, remembers, has_said_gone, is_stamped, is_freed, is_undone;

active proctype Node() {
end:
  do
  :: d_step { !holds && !is_asking && !is_denied -> is_asking = true; proof_says_open = is_open }
#ifdef BUG_A_SLOT_IS_TAKEN_WITHOUT_A_PROOF
  :: d_step { is_asking -> proof_says_open = true }
#endif
  :: d_step { is_asking ->
       is_asking = false; holds = proof_says_open; is_denied = !holds; remembers = false;
#ifdef BUG_ANY_INCARNATION_VOTES
       is_voter = true
#else
       is_voter = has_its_votes
#endif
     }
  :: d_step { holds && is_voter ->
       if
       :: is_undone -> assert(!is_freed)
       :: else -> assert(!has_said_gone && remembers == has_voted)
       fi;
       has_voted = true; remembers = true }
  :: d_step { (holds -> !is_voter : is_denied) -> has_said_gone = true }
  :: d_step { is_asking = false; is_denied = false }
  :: d_step { has_its_votes = false; holds = false; is_asking = false }
  :: d_step { !is_open -> is_stamped = true }
#ifdef BUG_AN_ABSENT_SLOT_IS_FREED_WITHOUT_A_STAMP
  :: d_step { !is_open -> holds = false; is_freed = true }
#else
  :: d_step { !is_open && is_stamped -> holds = false; is_freed = true }
#endif
  od
}

active proctype Etcd() {
  is_open = false;
#ifdef ROLLBACK
  d_step { is_open = true; is_undone = true;
           has_its_votes = has_its_votes && !is_stamped; is_voter = is_voter && has_its_votes }
#endif
}
