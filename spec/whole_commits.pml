/* Commits (R21). An owner stores the records of one commit in any order, and sends marks to three
 * slots. It may give up, and its extent may be rolled once, at any step. Anybody may read a mark: a
 * resume or a reader that of a majority, and a salvage, a recovery or a retracing that of
 * a single slot. A mark is a set of the commit's records here, and session.pml has the ballots.
 *
 * Whoever reads sees all the records or none, and only stored ones. None is seen of a commit that
 * has failed for sure, and a majority show one that was acknowledged. */
#define RECORDS 3
#define ALL ((1 << RECORDS) - 1)

byte sealed;                        /* What the first extent has ended with. */
byte stored, proposed;              /* In the open extent. */
byte on_slots;                      /* What is there, whatever the owner believes. */
byte accepted[3];
byte in_flight[3];                  /* The last mark that was sent to each slot. */
bool rolled, told_failed, told_in_doubt, acknowledged;

#define ENDED (told_failed || told_in_doubt || acknowledged)
#define HIGHEST(a, b) (accepted[a] > accepted[b] -> accepted[a] : accepted[b])
#define BOTH(a, b) (accepted[a] == ALL && accepted[b] == ALL)
/* The longest run of stored records from the first on. */
#define PREFIX ((stored ^ (stored + 1)) >> 1)

inline see(mark) {
  assert((mark & ~on_slots) == 0);
  assert((sealed | mark) == 0 || ((sealed | mark) == ALL && !told_failed))
}

inline for_slot(s) {
  if
  :: d_step { !ENDED && in_flight[s] != proposed -> in_flight[s] = proposed }
  :: d_step { in_flight[s] > accepted[s] -> accepted[s] = in_flight[s] }
  :: d_step { see(accepted[s]) }
  fi
}

/* The closed mark is a majority's highest. The owner then sends again what the log lacks. */
inline roll(a, b) {
  d_step { !rolled -> rolled = true; sealed = HIGHEST(a, b);
#ifdef BUG_A_ROLL_KEEPS_WHAT_IS_STORED
    skip;
#else
    stored = 0;
#endif
    proposed = 0; on_slots = 0;
    accepted[0] = 0; accepted[1] = 0; accepted[2] = 0;
    in_flight[0] = 0; in_flight[1] = 0; in_flight[2] = 0 }
}

inline store(r) { d_step { !ENDED && sealed == 0 -> stored = stored | r; on_slots = on_slots | r } }

inline for_majority(a, b) {
  if
  :: d_step { !ENDED && (BOTH(a, b) || sealed == ALL) -> acknowledged = true }
  :: d_step { assert(!acknowledged || (sealed | HIGHEST(a, b)) == ALL) }
  :: roll(a, b)
  fi
}

active proctype World() {
end:
  do
  :: store(1)
  :: store(2)
  :: store(4)
#ifdef BUG_A_MARK_ENDS_INSIDE_A_COMMIT
  :: d_step { !ENDED -> proposed = PREFIX }
#elif defined(BUG_THE_LAST_RECORD_IS_ENOUGH)
  :: d_step { !ENDED && (stored & 4) -> proposed = ALL }
#else
  :: d_step { !ENDED && stored == ALL -> proposed = ALL }
#endif
#ifdef BUG_A_PROPOSED_COMMIT_FAILS_FOR_SURE
  :: d_step { !ENDED && sealed == 0 -> told_failed = true }
#else
  :: d_step { !ENDED && sealed == 0 -> told_failed = proposed == 0; told_in_doubt = proposed != 0 }
#endif
  :: for_slot(0)
  :: for_slot(1)
  :: for_slot(2)
  :: for_majority(0, 1)
  :: for_majority(0, 2)
  :: for_majority(1, 2)
  od
}
