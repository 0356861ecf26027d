"""The searches of forks, whose rules F1 to F7 are in journal/decisions/lifetime/forks.md."""

from searches import Search

QUICK: list[Search] = []


def search(name: str, model: str, settings: str, *bugs: str) -> None:
    """Adds a search that must hold, and the same with each of the bugs."""
    defined = {key: value for key, _, value in (word.partition("=") for word in settings.split())}
    holding = Search(name, f"forks/{model}", defined, is_reduced=False)
    QUICK.append(holding)
    for bug in bugs:
        QUICK.append(holding.planted(f"BUG_{bug}", f"{name}: {bug.lower().replace('_', ' ')}"))


search(
    "forks: freeing",
    "forks.pml",
    "RECORDS=4 STALE",
    "OWNER_RELEASES",
    "STEWARD_GOES_BY_THE_MARK",
    "SNAPSHOT_BEHIND_THE_HORIZON",
    "SNAPSHOT_HAS_TODAYS_LENGTH",
    "HORIZON_BEYOND_THE_STEWARDS_MARK",
)
search(
    "forks: drops",
    "forks.pml",
    "RECORDS=3 DROPS ROLLS=2",
    "DROP_IGNORES_SNAPSHOTS",
    "DROP_LEAVES_THE_HORIZON",
)
search(
    "forks: compaction",
    "forks.pml",
    "RECORDS=4 DROPS COMPACTION",
    "A_COPY_FREES_ITS_ORIGINAL",
    "A_COPY_FOLLOWS_AN_OVERWRITE",
    "AN_EMPTIED_EXTENT_GOES_AT_ONCE",
)
search(
    "forks: compaction and recovery",
    "forks.pml",
    "RECORDS=4 SNAPSHOTS=1 DROPS COMPACTION RECOVERY",
)
search(
    "forks: compaction and rollback",
    "forks.pml",
    "RECORDS=3 SNAPSHOTS=1 DROPS ROLLS=2 COMPACTION ROLLBACK",
)
search(
    "forks: compaction and a stale steward",
    "forks.pml",
    "RECORDS=3 SNAPSHOTS=1 DROPS ROLLS=2 COMPACTION STALE",
)
search(
    "forks: children",
    "forks.pml",
    "RECORDS=2 FORKS DELETION",
    "FORK_COMPARES_NOTHING",
    "FORK_OF_A_DROPPED_SNAPSHOT",
    "COUNTS_BEFORE_THE_DROP",
    "A_LATE_COPY_LISTS_IT_AGAIN",
    "REFERENCE_GOES_AT_RETIREMENT",
    "MANIFEST_GOES_WITH_SNAPSHOTS",
    "RETIREMENT_ONLY_IN_ETCD",
    "RETIREMENT_KEEPS_SNAPSHOTS",
)
search(
    "forks: recovery",
    "forks.pml",
    "RECORDS=4 SNAPSHOTS=1 RECOVERY DELETION DROPS",
    "RECOVERY_CUTS_A_SNAPSHOT",
    "RECOVERY_CUTS_BELOW_THE_HORIZON",
    "SNAPSHOT_IGNORES_RECOVERIES",
    "HORIZON_IGNORES_RECOVERIES",
    "RETIREMENT_IGNORES_RECOVERIES",
    "RECOVERY_ENDS_A_RETIREMENT",
)
search(
    "forks: rollback",
    "forks.pml",
    "RECORDS=2 SNAPSHOTS=1 CHILDREN=1 ROLLBACK FORKS DELETION DROPS",
    "NOTHING_IS_SPARED",
    "REMOVAL_IGNORES_RECOVERIES",
)
search(
    "forks: rollback of drops",
    "forks.pml",
    "RECORDS=3 SNAPSHOTS=1 ROLLBACK DROPS ROLLS=2",
    "A_MISSING_EXTENT_IS_NO_GAP",
)
search(
    "forks: stale steward",
    "forks.pml",
    "RECORDS=3 SNAPSHOTS=1 STALE DROPS DELETION RECOVERY",
    "STEWARDS_MARK_IS_OF_ANOTHER_LOG",
)
search(
    "forks: recovery and rollback",
    "forks.pml",
    "RECORDS=3 SNAPSHOTS=1 DROPS RECOVERY ROLLBACK",
    "SNAPSHOT_GOES_BY_THE_SEALED_MARK",
)
search(
    "forks: all but staleness",
    "forks.pml",
    "RECORDS=2 SNAPSHOTS=1 CHILDREN=1 DROPS FORKS DELETION RECOVERY ROLLBACK",
)
search(
    "forks: layers", "layers.pml", "", "THE_BASE_IS_NO_OLDER_EXTENT", "A_GAP_DOES_NOT_HIDE_THE_BASE"
)
search(
    "forks: a lost tail",
    "forgetting.pml",
    "RECORDS=3",
    "HORIZON_OF_A_LOST_TAIL",
    "SNAPSHOT_OF_A_LOST_TAIL",
)
