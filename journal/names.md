# Names, layout and tuning that a newcomer can read

**The code uses the field's own words, in layered folders, with its timeouts in `tuning.h`.** The simulator's traces show that the change altered no behaviour.

**The problem.** The code of 0.1.0 had a private vocabulary. Repair had a `Workshop`, a `Dossier` and an `Errand`, and
`Visit` named three unrelated classes. The folders of `src/` stood side by side, so nothing showed which of them may use
a socket. Constants were spread over 135 files, often without a reason, and `kPatience` was defined seven times with
four values. Many comments gave a saying and left out the mechanism. We knew this from reading the code beside LevelDB,
etcd's raft and TigerBeetle, and from counting.

The step had to change no behaviour, because the data path was about to be rebuilt, and a difference that slipped in
here would have been blamed on that. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which words? | The field's own, with one meaning each. The rest are in [the glossary](../docs/concepts/glossary.md) | Keeping the private words and defining them: every reader would still have to learn them |
| Strings too? | No. Wire fields, counters, metrics and traces keep their names | Renaming them would break dashboards, and traces could not be compared byte for byte |
| Layout | `core/`, `io/` and `app/`, with includes that give the whole path | A flat `src/`, in which only a test knew the layers |
| Where do timeouts live? | One `tuning.h` for each part of the core, and a `limits.h` for the transport and for monitoring | One header for everything: each edit would rebuild the whole tree, and low layers would see the constants of high ones. Run-time settings: each would be a promise to operators, and a state that the simulator must cover |
| Which constants move? | Those that one might want to change | Facts of a format, such as the arena's alignment, stay with the format, because changing one is no tuning |

A style test now fails if a header has no opening comment, or if two tuning constants share a name. Constants stand in
81 files instead of 135, and the eight tuning headers hold three fifths of them.

**The evidence that nothing changed.** The simulator is deterministic, and its trace shows every message with its time.
So we ran the same seeds on builds from before and after, and compared the whole trace, the counters and the exit code
byte for byte. A seed that failed, or had a nearly empty trace, would have counted as a difference.

| Change (all simulated) | Seeds with the same trace | Lines compared |
|---|---|---|
| The layout and the renaming, 3148f10 to dba130e | 2,000 of 2,000 | 67,108,374 |
| The three commits that move constants, applied to dba130e | 2,000 of 2,000 | 67,108,374 |
| The remaining identifiers, and two duplicates | 200 of 200 | 6,771,635 |

The commits that rewrite comments leave the same sequence of tokens in every C++ and `.proto` file.
Afterwards all 70 planted bugs still applied, and each was still caught.

**What this does not show.** The simulator does not run `io/` or `app/`, so changes there rest on their own tests. A
timeout that no seed reaches could have changed unseen, so the values were moved by a script and not typed again.

**What is left.** Many constants had no recorded reason. Their comments say what the constant bounds and why there is
such a bound, as read from the code that uses it; they do not claim that the value was measured. One such guess was
wrong at first: the pause of rebalancing was described as a node's, and it is a session's. Some factors inside formulas,
as in `catalog/kv_client.cc`, still have no name. The few constants of the program, the quotas and the etcd client stay
beside their only use. Counters and wire fields still speak the old words, such as `directory.hedges` and `Rumour`.
