/* What the callers have been told. No process acts on any of this: it only feeds the assertions. */

/* A log is a sequence of at most three writes, numbered 1 to 3, as digits in base 4. */
#define length(log)    ((log) >= 16 -> 3 : ((log) >= 4 -> 2 : ((log) >= 1 -> 1 : 0)))
#define writes_in(log) (((1 << ((log) & 3)) | (1 << (((log) >> 2) & 3)) | (1 << ((log) >> 4))) & 14)
#define extends(a, b)  (((a) & ((1 << (2 * length(b))) - 1)) == (b))
#define plus(log, w)   ((log) | ((w) << (2 * length(log))))

byte seen_log;   /* The longest log that was acknowledged, read, resumed or sealed. */
byte forbidden;  /* Writes that failed definitely, or were called on a deposed handle. */
byte owners;     /* Handles whose create or resume has returned. */
byte deposed;    /* Handles that a later resume has replaced. */
byte rivals;     /* Handles that have called resume; bit 0 for a deletion or an eviction. */

#define bit_of(x)      (1 << (x))
#define is_deposed(me) (deleted || (deposed & bit_of(me)))

/* There is one log: it only grows, and holds no write that must not be there. */
inline observe(log) {
  assert(extends(log, seen_log) || extends(seen_log, log));
  assert(!(writes_in(log) & forbidden));
  seen_log = (length(log) > length(seen_log) -> log : seen_log)
}

/* A read or a resume shows all that anyone had seen when it was called. */
#define CALL_STATE byte floor; bool must_fail
inline begin_call(doomed) {
  floor = seen_log;
  must_fail = doomed
}

inline answer_call(log) {
  assert(!must_fail);
  assert(extends(log, floor));
  observe(log);
  floor = 0
}

inline fail_definitely(writes) {
  assert(!(writes_in(seen_log) & (writes)));
  forbidden = forbidden | (writes)
}

/* Nobody is fenced without a reason. */
inline answer_fenced(me) {
  assert(rivals & ~bit_of(me))
}

/* A session is not evicted if a write, a resume or a touch has succeeded that was called after the
   evictor's clock started. Time is left out: the evictor may act at any later moment. A search with an
   evictor has no other deleter. */
bool idle_clock_runs, used_since;
byte called_since;  /* The touch, writes, and resumes by their handles. */
#define TOUCH bit_of(0)
#define RESUME_BY(me) bit_of(4 + (me))
inline begin_use(use) {
  called_since = called_since | (idle_clock_runs -> (use) : 0)
}

inline answer_uses(uses) {
  used_since = used_since || (called_since & (uses)) != 0;
  assert(!(used_since && deleted))
}
