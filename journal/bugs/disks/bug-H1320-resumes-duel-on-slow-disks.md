# H1320: resumes of one session hold each other up on disks (open)

The first runs of [the campaign with disks](../../decisions/testing/features.md) found it, in 6 of 1,200 seeds.

**How it shows.** Up to twelve calls resume one session at once. Some time out after 10 s with every node up, and so may an open or a write beside them. In one seed no resume ended for 10 s. Nothing is lost, and no answer is wrong.

**Cause.** A resume wins only if no later promise arrives between its own promise and its accept. In memory that gap is a round trip. With disks it is one or two commits. The pause after a refusal starts at 4 ms and ends at 500 ms, whatever a round takes, and every second refusal has no pause. An old call also pauses longer than a new one, so it starves first.

**What was tried** (simulated, one seed). Twelve workers resume one session for a minute, and each rests for five of the slowest commits in between. R is the time from the promise to the refusal of the accept.

| Pause after a refused accept | Commits of up to 200 ms: resumes, timeouts | Up to 10 ms: resumes, slowest |
|---|---|---|
| As it is | 12, 53 | 1,898, 9.8 s |
| About 2 R, doubling to 8 R | 136, 21 | 2,603, 2.9 s |
| Uniform up to 8 R | 97, 22 | 1,968, 4.2 s |
| **Uniform up to 16 R** | **152, 8** | **2,902, 2.2 s** |
| Uniform up to 32 R | 177, 19 | 3,358, 3.7 s |

A wrong guess: to measure only the accept. A round ends at its first refusal, which comes from the fastest disk, so those pauses were too short, and at most 10 resumes ended.

**Why it is open.** No pause ends the timeouts, since each try is a lottery with about one chance in three at best (reasoned). The best one would also make a single rival cost 8 R where it now costs one more round, which was not measured on real disks. The cure is an order among the rivals, so that the oldest wins. That changes how ballots are chosen, and needs a model first. The pause of 16 R is the step to take if that has to wait.

**Tests.** `DuellingResumes.AllEndInTimeOnSlowDisks` is the expected failure. `shardkeep-sim --with duels` shows it too, and excuses nothing. Three rivals are enough, if new ones keep coming.
