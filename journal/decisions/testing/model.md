# Model checking the protocol

**Spin confirms the takeover, the roll and the token. It found a flaw in the rule for trimming, and one in recovery.** Many small searches, each aimed at one
race, proved far cheaper than one large one.

The code takes shortcuts that had only been argued informally. [The models' page](../../../spec/README.md) says what is covered.

- **Trimming.** A steward on an old manifest could count a retired holder and free a fragment, which left the record short with nobody
  knowing. The cure is a linearizable read of the manifest between confirming and freeing.
- **Recovery.** `recover` closed the successors that it had read at its start, so an owner in a later one went on writing after a resume.
  It now reads the manifest again. A recovery with force is not modelled, since it promises nothing about an owner that still runs.

The first model, in which every round could fail and go on past its majority, finished none of four small searches in 60 s.

| change | owner and resumer, both writing, one roll |
|---|---|
| keep slots sorted; stop a round at its majority; leave out rounds of promises that fail | over 15 million states, unfinished after 25 s |
| forget the first extent once everyone has left it; bound the takeovers in all to 2 | 3.5 million, 6 s |

Only the bound on takeovers gives up behaviour. The largest searches that finish, by `spec/check.py --large`, have 20 to 70 million states
and take up to five minutes. Three were stopped with no verdict after 17 to 20 minutes: five slots with an owner that rolls, three extents
with three takeovers and a resumer that rolls, and two stewards' rolls with a resumer.
