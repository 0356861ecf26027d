/* What nodes free around a rollback of etcd (R8, R13), as seen by one node for each extent.

   The session rolls into extent 1, perhaps by a recovery, and writes there. Or it stays where it is,
   and drops an older extent. etcd is then rolled back, first perhaps from a snapshot that is too old,
   and then from the one that the operator settles on. A proof may arrive arbitrarily late. */

#define CLOCK 9
/* etcd's manifest, and the newest one before the rollback. */
bool has_new, newest_has_new;  /* Extent 1 is reserved, or in the log. */
bool has_old = true;           /* The older extent is in the log. */
bool has_session = true;
byte count, newest_count;      /* Of recoveries. */

bool alarmed;                    /* The nodes have noticed the rollback, which is not accepted yet. */
bool awaits_recovery;
bool used, freed;              /* The slot of extent 1. */
byte slots_count;
bool has_headers = true, has_stub, open_has_note;  /* Of the older extent. */

#ifdef BUG_THE_ALARM_STOPS_NO_PROOF
#define proves (!awaits_recovery)
#elif defined(BUG_A_ROLLED_BACK_SESSION_IS_COLLECTED)
#define proves (!alarmed)
#else
#define proves (!alarmed && !awaits_recovery)
#endif

active proctype Collector() {
  bool was_used, is_named; byte proven_count;
  do
  :: was_used = used;
     atomic { proves -> is_named = has_new; proven_count = count };
     atomic {
       if
       :: was_used && !is_named && proven_count > slots_count -> freed = true
       :: else
       fi;
       was_used = false; is_named = false; proven_count = 0
     }
  :: atomic {
       proves && !has_old && has_headers -> has_headers = false;
#ifndef BUG_HEADERS_GO_WITHOUT_A_STUB
       has_stub = true
#endif
     }
  :: atomic { proves && !has_session && used -> freed = true }
  /* The open extent's nodes may be full for ever. */
  :: atomic { proves && !has_old && !has_headers -> open_has_note = true; has_stub = false }
  od
}

active proctype Operator() {
  if
  :: has_new = true; used = true
  :: atomic { has_new = true; count = 1 }; atomic { used = true; slots_count = 1 }
  :: has_old = false
  fi;
  atomic {
    newest_has_new = has_new; newest_count = count;
    has_new = false; count = 0; has_old = true; alarmed = true;
    if :: has_session = false :: skip fi
  };
  /* Under the alarm, a newer snapshot can still be taken in its place. */
  atomic {
    if :: has_new = newest_has_new; count = newest_count :: skip fi;
    has_session = true; alarmed = false; awaits_recovery = true
  };
  /* The session is retraced. */
  atomic {
    if :: has_stub || open_has_note -> has_old = false :: else fi;
    assert(!has_old || has_headers);
#ifdef BUG_A_RECOVERY_ONLY_COUNTS_ON
    count++
#else
    count = CLOCK
#endif
  };
  /* Until the recovery, a salvage may read extent 1. Afterwards the collector can free it. */
  atomic { assert(!freed && count > slots_count); awaits_recovery = false }
}
