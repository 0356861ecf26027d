/* Two copies of one owner, as after its machine was cloned (R29). Both have ballot 0 of an empty
   extent with three slots. Each writes record 0, with the same bytes or others, or rolls. A record
   needs two slots, and any request may be lost. */

byte record[3];     /* The bytes under the name of record 0, or 0. */
byte promised[3];
byte ballot[3];     /* Of the slot's mark. */
bool is_long[3];    /* That mark has the record. */
byte acknowledged;  /* Its bytes. */
bool is_sealed_empty;

#define holds(slot) (record[slot] == acknowledged -> 1 : 0)
#define check_the_log \
  assert(acknowledged == 0 || (!is_sealed_empty && holds(0) + holds(1) + holds(2) >= 2))

/* Runs `step` on any of the slots, and counts those for which `agrees` held. */
#define round(agrees, step) \
  granted = 0; \
  for (slot : 0 .. 2) { \
    atomic { if :: agrees -> step; granted++ :: true fi; check_the_log } \
  }

proctype Copy(byte own_ballot) {
  byte bytes, slot, granted, closing;
  bool rolls;
  select (bytes : 1 .. 2);
  round(promised[slot] == 0 && (record[slot] == bytes || (record[slot] == 0 && !is_long[slot])),
        record[slot] = bytes);
  if
  :: granted >= 2 ->  /* Its mark has the record's fingerprint. */
     round(promised[slot] == 0,
           record[slot] = (is_long[slot] || record[slot] == bytes -> record[slot] : 0);
           is_long[slot] = true);
     atomic {
       granted >= 2 -> assert(acknowledged == 0 || acknowledged == bytes);
       acknowledged = bytes; check_the_log
     }
  :: true ->  /* It withdraws the record, and may roll. */
     if :: rolls = true :: rolls = false fi;
#ifdef BUG_FREES_AT_ONCE
     round(!is_long[slot], record[slot] = 0);
#endif
#ifdef BUG_CLOSES_UNDER_THE_OLD_BALLOT
     if :: rolls -> goto close :: else fi;
#endif
     /* A longer mark would fence it. */
     round(promised[slot] < own_ballot && !is_long[slot], promised[slot] = own_ballot);
     granted >= 2;
     closing = own_ballot;
close:
     round(promised[slot] <= closing && (ballot[slot] < closing || !is_long[slot]),
           promised[slot] = closing; ballot[slot] = closing; is_long[slot] = false);
     atomic { granted >= 2 -> is_sealed_empty = is_sealed_empty || rolls; check_the_log };
     round(!is_long[slot] || ballot[slot] < closing, record[slot] = 0)
  fi
}

init { atomic { run Copy(1); run Copy(2) } }
