# H3062: a session of 4,194,304 blocks waits minutes for its repair (open)

An independent test of the limits of size and count, by a model, found it on `39d4699b`.

**How it showed.** On 17 racks and five cores, three racks were killed. A resume took 0.2 s and every byte was right, but the first rebuild began after 165 s, and 63% was left after 420 s (one run).

**Cause.** Not traced. Scanning such a session alone took over 45 s.

**Proposed cure (untried).** Rebuild each extent as soon as it is scanned.

**Test.** There is none yet, and it has not been tried on 0.4.0.
