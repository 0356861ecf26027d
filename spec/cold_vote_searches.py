"""The searches of cold votes, which are in docs/internals/disks.md.

C1 and C2 are R18 there, C3 is R25, C4 is R17, C5 is R26 and C6 is R27.
"""

from searches import DELETER, EVICTOR, STEWARD, TOUCHER, Search, owner, reader

MOST_SLOTS = 32


def check_the_counts() -> None:
    """Those of C2 and C5, for every width and tolerance. Spin has only four or five slots."""
    for slots in range(3, MOST_SLOTS + 1):
        for t in range(1, (slots + 1) // 2):
            majority, all_but_t = slots // 2 + 1, slots - t
            slack = majority - t - 1
            # A cold quorum shares a slot that has forgotten nothing with any other, and only just.
            assert all_but_t >= majority and all_but_t + majority - slots == slack + 1
            for gone in range(slots + 1):
                for ended in range(slots - gone + 1):
                    left = slots - gone - ended
                    if gone + ended >= majority or (left < majority and gone > t):
                        assert left < majority and left + min(ended, slack) < all_but_t


def session(name: str, *cast: str, **bounds: int) -> Search:
    """Five slots with t = 1 are the fewest for which all but t is more than a majority."""
    settings = {"CAST": "; ".join(f"run {p}" for p in cast), "W": 5, "EXTENTS": 1, "DISKS": 1}
    return Search(f"cold: {name}", "session.pml", {**settings, **bounds})


OLD, NEW = owner(1, (1,)), owner(2, (2,))
ONE = {"TAKEOVERS": 1, "BALLOTS": 1}
RACE = session("an old owner retakes beside a resume", OLD, NEW)
RACE_C3 = session("an old owner retakes beside a resume, with C3", OLD, NEW, C3=1)
CUTS_C3 = session("a retake, a resume and two power cuts, with C3", OLD, NEW, CUTS=2, C3=1)
CUTS = session(
    "an old owner reads, over two cuts in a resume", owner(1, (1,), 1), NEW, CUTS=2, **ONE
)
REBOOTS = session("any reboots and crashes", OLD, NEW, REBOOTS=1, **ONE)
BLANK = session("one disk is blank and one goes back", OLD, NEW, RESTARTS=1, CUTS=1, **ONE)
COPIES = session("a disk goes back to any earlier state", OLD, NEW, COPIES=1)
READ = session("a reader confirms", OLD, NEW, reader(1), **ONE)
ROLL = session("an owner rolls in a resume", owner(1, (1,), rolls=True), NEW, EXTENTS=2, **ONE)
REPAIR = session(
    "repair rolls beside an owner", OLD, STEWARD, EXTENTS=2, CUTS=1, LIARS_IN_BOTH=1, **ONE
)
DELETE = session("a deletion meets an owner", owner(1, (1,), 1), DELETER, CUTS=1, **ONE)
TOUCH = session("an eviction meets a touch", TOUCHER, EVICTOR, CUTS=1, **ONE)

NODE = Search("node: copies, stamps, crashes and a forget", "cold_votes/node.pml", {})
ABSENT = Search("node: an absent slot", "cold_votes/node.pml", {"ABSENT": 1})
END_EVEN = Search("ending: four slots", "cold_votes/ending.pml", {"W": 4, "T": 1})
END_ODD = Search("ending: five slots", "cold_votes/ending.pml", {"W": 5, "T": 1})
UPGRADE = Search(
    "ending: an upgrade in mid-revival", "cold_votes/ending.pml", {"W": 4, "T": 1, "UPGRADE": 1}
)
BEYOND = Search("beyond: every drive ignores flushes", "cold_votes/beyond.pml", {})

# Each of these takes from 40 s to over three minutes.
LARGE = [COPIES, CUTS_C3, READ, ROLL, BEYOND, END_ODD]
QUICK = [
    RACE,
    RACE_C3,
    CUTS,
    REBOOTS,
    BLANK,
    REPAIR,
    DELETE,
    TOUCH,
    END_EVEN,
    UPGRADE,
    NODE,
    ABSENT,
]
QUICK += [
    RACE.planted("BUG_A_FULL_ROUND_WARMS", "a slot warms after two full rounds"),
    RACE_C3.planted("BUG_AN_ACCEPT_WARMS", "a slot warms at its first accept"),
    RACE_C3.planted("BUG_ANY_MAJORITY_DECIDES", "cold votes count as warm"),
    CUTS_C3.reaches("REACH_A_COLD_WRITE", "a write by cold votes alone, after two cuts"),
    REBOOTS.planted("BUG_A_CRASH_WARMS", "a crash warms a slot"),
    REBOOTS.planted("BUG_ONE_MORE_DISK_GOES_BACK", "one disk more than the slack goes back"),
    BLANK.planted("BUG_A_DOUBTED_DISK_VOTES_COLD", "a doubted disk votes"),
    REPAIR.planted("BUG_ANY_MAJORITY_DECIDES", "a cold majority closes an extent"),
    DELETE.planted("BUG_ANY_MAJORITY_DECIDES", "a cold majority deletes"),
    TOUCH.planted("BUG_ANY_MAJORITY_DECIDES", "a cold majority evicts"),
    NODE.planted("BUG_VOTES_BEFORE_THE_STAMP", "node: it votes before its stamp is checked"),
    NODE.planted("BUG_GONE_BEFORE_THE_STAMP", "node: it says gone before its stamp is in etcd"),
    NODE.planted("BUG_AN_OLD_STAMP_VOUCHES", "node: a matching stamp is enough"),
    NODE.planted("BUG_A_VOUCH_OUTLIVES_A_REBOOT", "node: the check outlives a reboot"),
    NODE.planted(
        "BUG_THE_WITNESS_DOUBTS_ONE_INCARNATION", "node: only the last incarnation is doubted"
    ),
    NODE.planted("BUG_A_FORGET_LEAVES_THE_STAMP", "node: a forget leaves the stamp"),
    NODE.planted(
        "BUG_A_START_WITHOUT_THE_DISK_LEAVES_THE_STAMP", "node: a diskless start leaves it"
    ),
    NODE.reaches(
        "REACH_A_VOTE_THAT_HAS_FORGOTTEN", "node: a cold vote that has forgotten something"
    ),
    ABSENT.planted("BUG_AN_ABSENT_SLOT_IS_TAKEN_WARM", "node: an absent slot is taken as warm"),
    ABSENT.planted(
        "BUG_ANY_DISK_TAKES_AN_ABSENT_SLOT", "node: a blank disk votes in an absent slot"
    ),
    END_EVEN.planted("BUG_HALF_OF_THE_VOTES_FENCE", "ending: half of the votes fence"),
    END_EVEN.planted("BUG_A_COLD_VOTE_IS_NOT_ENDED", "ending: a cold vote is not ended"),
    END_EVEN.planted("BUG_HALF_OF_THE_VOTES_ARE_EXACT", "ending: half of the votes are exact"),
    END_ODD.planted("BUG_A_COLD_MAJORITY_IS_EXACT", "ending: a cold majority is exact"),
    UPGRADE.planted("BUG_OLD_VOTES_COME_BACK", "ending: votes from before the upgrade come back"),
    UPGRADE.reaches(
        "REACH_A_COLD_WRITE_AFTER_THE_UPGRADE", "ending: a cold write after the upgrade"
    ),
    BEYOND.planted(
        "BUG_A_COLD_SLOT_TAKES_AN_OLD_BALLOT", "beyond: a cold slot takes an old ballot"
    ),
    BEYOND.planted("BUG_A_HANDLE_TAKES_A_SHORTER_LOG", "beyond: a handle takes a shorter log"),
    BEYOND.reaches("REACH_AN_OLD_OWNER_THAT_GOES_ON", "beyond: an old owner goes on"),
]
LARGE += [
    READ.planted("BUG_ANY_MAJORITY_OF_HOLDERS_CONFIRMS", "a reader trusts a cold majority"),
]
