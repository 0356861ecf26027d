"""What is searched: who takes part, within which bounds, and with which bug planted."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Search:
    name: str
    model: str
    settings: dict
    bug: str = ""
    is_reduced: bool = True  # Whether Spin may leave out dead variables and equivalent orders.

    def planted(self, bug: str, name: str) -> "Search":
        """The same search, which now has to fail. So the bug alone makes the difference."""
        return replace(self, name=f"bug: {name}", settings={**self.settings, bug: 1}, bug=bug)

    def reaches(self, goal: str, name: str) -> "Search":
        """The same search, which must get as far as that. So it does not hold by doing nothing."""
        return replace(self.planted(goal, name), name=f"reached: {name}")


def owner(handle: int, writes: tuple = (), reads: int = 0, rolls: bool = False) -> str:
    """Handle 1 has created the session, and the others resume it. Writes are numbered 1 to 3."""
    return f"Owner({handle}, {sum(1 << write for write in writes)}, {reads}, {int(rolls)})"


def reader(reads: int) -> str:
    return f"Reader({reads})"


STEWARD = "Closer(false)"
DELETER = "Closer(true)"
EVICTOR = "Evictor()"
TOUCHER = "Toucher()"


def session(name: str, *cast: str, **bounds: int) -> Search:
    return Search(name, "session.pml", {"CAST": "; ".join(f"run {p}" for p in cast), **bounds})


ROLL = session("an owner rolls during a resume", owner(1, (1,), 1, rolls=True), owner(2, (2,)))
STEWARDED = session(
    "a steward rolls during a resume", owner(1, (1,)), owner(2, (2,)), STEWARD, TAKEOVERS=3
)
FOLLOW = session(
    "an owner follows a steward during a resume", owner(1, (1,), 1), owner(2, (2,)), STEWARD
)
FOLLOW_TWICE = session(
    "an owner follows two stewards", owner(1, (1,), 1), STEWARD, STEWARD, EXTENTS=3
)
CLOSED_ONCE = session(
    "a closed mark may reach one slot only", owner(1, rolls=True), owner(2, (2,)), STEWARD
)
RACE = session("two resumers race", owner(1, (1,)), owner(2, (2,)), owner(3, (3,)), EXTENTS=1)
HIGH_BALLOT = session(
    "an owner that was refused rolls",
    owner(1, (1,), rolls=True),
    owner(2, (2,)),
    TAKEOVERS=3,
)
LATE = session(
    "marks arrive late", owner(1, (1, 2)), owner(2), reader(1), EXTENTS=1, TAKEOVERS=1, LATE=1
)
READERS = session("a read-only handle and an owner read", owner(1, (1,), 1), reader(2), EXTENTS=1)
READER_ROLL = session("a read-only handle follows a roll", owner(1, (1,), rolls=True), reader(1))
DELETE = session("a session is deleted", owner(1, (1,), 1, rolls=True), DELETER)
SWEEP = session("a deleted extent is freed", owner(1, (1,)), owner(2), DELETER, SWEEPS=1)
EVICT = session(
    "an eviction meets a write and a resume", owner(1, (1,)), owner(2), EVICTOR, EXTENTS=1
)
EVICT_ROLL = session("an eviction meets a roll", owner(1, (1,), rolls=True), EVICTOR)
EVICT_READ = session(
    "an eviction meets a reader",
    owner(1, (1,)),
    reader(1),
    EVICTOR,
    EXTENTS=1,
    TAKEOVERS=1,
    SWEEPS=1,
)
EVICT_TOUCH = session("an eviction meets a touch", TOUCHER, EVICTOR, EXTENTS=1, LATE=1)
TOUCH_WRITE = session(
    "a touch meets an eviction and a write",
    owner(1, (1,)),
    TOUCHER,
    EVICTOR,
    EXTENTS=1,
    TAKEOVERS=1,
    BALLOTS=1,
)
TOUCH_ROLL = session(
    "a touch meets an eviction and a roll",
    owner(1, rolls=True),
    TOUCHER,
    EVICTOR,
    TAKEOVERS=1,
    BALLOTS=1,
)
DROP = session("an empty extent is dropped", owner(1, (1,)), owner(2), STEWARD, SWEEPS=1)
RESTART = session("a node restarts", owner(1, (1,), 1), owner(2, (2,)), EXTENTS=1, RESTARTS=1)
EVEN = session("an even number of slots", owner(1, (1,)), owner(2, (2,)), STEWARD, W=4)


def freeing(name: str, *cast: str, **bounds: int) -> Search:
    return Search(name, "freeing.pml", {"CAST": "; ".join(f"run {p}()" for p in cast), **bounds})


TRIM = freeing("stewards trim while a holder fails", "Trim", "Trim", "Inspect", "Fail")
TRIM_MOVE = freeing("a slot moves while another is trimmed", "Trim", "Replace", "Inspect", "Fail")
MOVES = freeing("a move is given up and begun again", "Replace", "Replace", "Abandon", "Collect")
COLLECT = freeing("a node collects during a move", "Trim", "Replace", "Collect")
AS_BUILT = [
    freeing("as built: two trims", "Trim", "Trim", "Inspect", "Fail", AS_BUILT=1),
    freeing("as built: a trim and a move", "Trim", "Replace", "Inspect", "Fail", AS_BUILT=1),
    freeing("as built: two moves", "Replace", "Replace", "Abandon", "Collect", AS_BUILT=1),
]
HINTS = Search("a node frees on a deleter's hint", "deleting.pml", {})
FALSE_HINTS = Search("a hint of a deletion is false", "deleting.pml", {"FALSE_HINTS": 1})
WINDOW = Search("a truncation brings a block back while stewards trim it", "window.pml", {})
NOTICES = Search("a truncation brings a block back while its slot moves", "notices.pml", {})
PARKING = Search("silent nodes make way in a slot", "parking.pml", {})
WITNESS = Search("a node is killed at any store, and is rolled back", "witness.pml", {"STARTS": 4})
COMMIT = Search("the power fails at any step of a commit", "commit.pml", {})
WHOLE_COMMITS = Search("a commit meets timeouts, a roll and readers", "whole_commits.pml", {})
CLAIMS = Search("three claims race beside an owner", "claims.pml", {})
COLD_CLAIMS = Search(
    "two claims race over a power cut, with cold votes",
    "claims.pml",
    {"SLOTS": 5, "CLAIMANTS": 2, "BALLOTS": 2, "COLD": 1},
)
READ_ONLY = Search("read-only readers have a node write back", "read_only.pml", {})
GENERATIONS = Search("claims follow each other under one name", "generations.pml", {})
STAMP = Search("a disk is copied and exchanged at any time", "stamp.pml", {})
NAME = Search("a node is started with any of its disks, and is forgotten", "name.pml", {})
LANDMARKS = Search("etcd is rolled back under its old id", "landmarks.pml", {})
ABSENT = Search("a node takes its absent slot", "absent.pml", {"ROLLBACK": 1})
EXPIRY = Search("a session with no holder expires", "expiry.pml", {})
SET_TTL = Search("owners change the time to live", "expiry.pml", {"SET_TTL": 1})
GONE = Search("forgotten nodes start again beside a recovery", "gone.pml", {})
RECOVERY = Search("a session whose end is lost is recovered", "recovery.pml", {})
TWO_ATTEMPTS = Search("a roll took two attempts", "recovery.pml", {"TWO_ATTEMPTS": 1})
DROPS = Search("extents are dropped around a gap and a recovery", "dropping.pml", {})
COPIES = Search("two copies of one owner write, withdraw and roll", "copies.pml", {})
ROLLBACK = Search("etcd is rolled back, and the cluster enters a new epoch", "rollback.pml", {})
UNDO = Search("nodes free around a rollback of etcd", "undoing.pml", {})
PUBLISH = Search("an extent is published while its nodes reboot", "publishing.pml", {})
DEPUTIES = Search("a deputy moves a slot behind the steward's back", "deputies.pml", {})
DRAFTS = Search("drafts compete for a name", "drafts.pml", {})
REPLACE = Search("a replacement races with a resume and a deletion", "replacing.pml", {})
REPLACE_ON_DISKS = Search(
    "a replacement races with a power cut", "replacing.pml", {"POWER_CUTS": 1}
)
FINAL = Search("a verdict of lost races with a move and two rebuilds", "finality.pml", {})

QUICK = [
    EXPIRY,
    FINAL,
    SET_TTL,
    GONE,
    RECOVERY,
    TWO_ATTEMPTS,
    DROPS,
    COPIES,
    ROLLBACK,
    UNDO,
    DRAFTS,
    REPLACE,
    REPLACE_ON_DISKS,
    PUBLISH,
    DEPUTIES,
    ROLL,
    STEWARDED,
    FOLLOW,
    FOLLOW_TWICE,
    CLOSED_ONCE,
    RACE,
    HIGH_BALLOT,
    LATE,
    READERS,
    READER_ROLL,
    DELETE,
    SWEEP,
    EVICT,
    EVICT_ROLL,
    EVICT_READ,
    EVICT_TOUCH,
    TOUCH_WRITE,
    DROP,
    RESTART,
    EVEN,
    TRIM,
    TRIM_MOVE,
    MOVES,
    COLLECT,
    HINTS,
    FALSE_HINTS,
    WINDOW,
    NOTICES,
    PARKING,
    WITNESS,
    COMMIT,
    WHOLE_COMMITS,
    CLAIMS,
    COLD_CLAIMS,
    GENERATIONS,
    READ_ONLY,
    STAMP,
    NAME,
    LANDMARKS,
    ABSENT,
]

PLANTED = [
    WHOLE_COMMITS.planted("BUG_A_MARK_ENDS_INSIDE_A_COMMIT", "a mark ends inside a commit"),
    WHOLE_COMMITS.planted("BUG_THE_LAST_RECORD_IS_ENOUGH", "a commit awaits only its last record"),
    WHOLE_COMMITS.planted("BUG_A_ROLL_KEEPS_WHAT_IS_STORED", "a roll sends half a commit again"),
    WHOLE_COMMITS.planted("BUG_A_PROPOSED_COMMIT_FAILS_FOR_SURE", "a commit is never in doubt"),
    CLAIMS.planted("BUG_ONLY_THE_LOOK_CHECKS_THE_CONDITION", "claims check their condition once"),
    CLAIMS.planted("BUG_A_WINNER_FORGETS_ITS_MARK", "claims forget their own marks"),
    CLAIMS.planted("BUG_AN_OVERTAKEN_WINNER_IS_REFUSED", "overtaken claims are refused"),
    CLAIMS.planted("BUG_A_CONFLICT_NEEDS_NO_CHOSEN_MARK", "claims are refused by any mark"),
    CLAIMS.planted("BUG_A_CLAIM_IS_REFUSED_BELOW_ITS_OWN_MARK", "refused claims leave their marks"),
    COLD_CLAIMS.planted("BUG_COLD_VOTES_COUNT_AS_WARM", "claims count cold votes as warm"),
    READ_ONLY.planted("BUG_A_READER_TRUSTS_THE_HIGHEST_MARK", "read-only readers confirm nothing"),
    READ_ONLY.planted("BUG_THE_NODE_WRITES_NOTHING_BACK", "read-only readers' nodes only look"),
    READ_ONLY.planted("BUG_THE_NODE_TAKES_THE_READERS_MARK", "read-only readers name the mark"),
    GENERATIONS.planted("BUG_A_DRAFT_KEEPS_ITS_GENERATION", "claims on a draft start too low"),
    GENERATIONS.planted("BUG_A_PUBLICATION_IGNORES_THE_TOMBSTONE", "claims miss a brief session"),
    GENERATIONS.planted("BUG_A_RECOVERY_SKIPS_NO_GENERATIONS", "claims recur after a recovery"),
    GENERATIONS.planted(
        "BUG_A_ROLLBACK_TAKES_THE_SNAPSHOTS_GENERATION", "claims go back with etcd"
    ),
    WINDOW.planted("BUG_TRIM_IGNORES_THE_LENGTH", "a trim goes by the mark that it began with"),
    WINDOW.planted("BUG_LENGTH_CHECKED_BEFORE_THE_STAMP", "a trim checks the length too early"),
    WINDOW.planted("BUG_TRIM_TRUSTS_ONE_SLOT", "a trim goes by a mark that is never chosen"),
    WINDOW.planted("BUG_VERDICT_LEAVES_NO_STAMP", "a late trim follows the verdict on a window"),
    WINDOW.planted("BUG_ANY_VERDICT_WILL_DO", "a window is judged by an earlier truncation"),
    NOTICES.planted("BUG_CLEARANCE_GIVES_NO_NOTICE", "a move ends without a notice"),
    NOTICES.planted("BUG_CLEARANCE_LISTS_BEFORE_ITS_NOTICE", "a notice follows the listing"),
    NOTICES.planted("BUG_CLEARANCE_IGNORES_THE_LENGTH", "no length is checked after a notice"),
    NOTICES.planted("BUG_SWAP_OUTLASTS_ITS_MANIFEST", "a swap outlasts its notice"),
    NOTICES.planted("BUG_VERDICT_HEARS_BEFORE_IT_LISTS", "a verdict hears the notices too early"),
    NOTICES.planted("BUG_A_RESTART_FORGETS_THE_NOTICE", "a restart forgets a notice"),
    EXPIRY.planted("BUG_SILENCE_PROVES_LOSS", "an expiry takes a silent slot for an empty one"),
    EXPIRY.planted("BUG_CLOCK_BEFORE_PROOF", "an expiry counts time from before the loss"),
    EXPIRY.planted("BUG_PROOF_SKIPS_NEXT_EXTENT", "an expiry overlooks the next extent"),
    EXPIRY.planted("BUG_EXPIRY_IGNORES_ROLL", "an expiry ignores a roll since its proof"),
    SET_TTL.planted("BUG_A_FENCED_OWNER_SETS_THE_TTL", "a fenced owner sets the time to live"),
    SET_TTL.planted("BUG_A_NEW_TTL_KEEPS_THE_BALLOT", "an expiry misses a new time to live"),
    SET_TTL.planted("BUG_THE_TTL_STAYS_IN_THE_MARK", "a time to live is lost with the mark"),
    SET_TTL.planted("BUG_ANY_COPY_OF_THE_TTL_WINS", "a late copy changes the time to live"),
    SET_TTL.planted("BUG_THE_STEWARD_IGNORES_THE_MARKS_TTL", "an expiry trusts a stale manifest"),
    GONE.planted("BUG_SILENCE_IS_GONE", "a recovery takes silent slots for gone"),
    GONE.planted("BUG_TESTIMONY_ENDS_NO_VOTE", "a slot votes after it has testified"),
    GONE.planted("BUG_A_FORGOTTEN_NODE_KEEPS_ITS_VOTES", "a forgotten node keeps its votes"),
    GONE.planted("BUG_VOTES_BEFORE_IT_KNOWS", "a forgotten node votes until it registers"),
    GONE.planted("BUG_VOTING_MEMBERS_ADMIT", "members that missed a forget admit the node"),
    GONE.planted("BUG_WAITING_NODES_ADMIT_EACH_OTHER", "forgotten nodes admit each other"),
    GONE.planted("BUG_FORGETS_WITHOUT_COMPARING", "a node is forgotten after it has registered"),
    RECOVERY.planted("BUG_RECOVERS_WITH_A_MAJORITY_LEFT", "a recovery does not wait for the loss"),
    RECOVERY.planted("BUG_LEAVES_OTHER_SUCCESSORS_OPEN", "a recovery closes no other successor"),
    RECOVERY.planted("BUG_SUCCESSORS_READ_BEFORE_THE_LOSS", "a recovery misses a late successor"),
    RECOVERY.planted("BUG_TAKES_THE_LAST_SUCCESSOR_FOR_NEW", "a recovery reuses a successor"),
    RECOVERY.planted("BUG_RECOVERY_KEEPS_THE_OWNER", "a recovery names the old owner"),
    TWO_ATTEMPTS.planted("BUG_FOLLOWS_ANY_REMEMBERED_MARK", "a recovery ignores the entrance"),
    TWO_ATTEMPTS.planted("BUG_FOLLOWS_INTO_AN_EMPTY_SUCCESSOR", "a recovery follows without proof"),
    DROPS.planted("BUG_DROPS_A_GAP_THAT_HIDES_A_BLOCK", "a gap that hides a block is dropped"),
    DROPS.planted("BUG_A_GAP_HAS_WRITTEN_NOTHING", "a gap is dropped before the next roll"),
    DROPS.planted("BUG_DROP_IGNORES_RECOVERIES", "a drop from before a recovery applies after it"),
    COPIES.planted("BUG_FREES_AT_ONCE", "a copy of the owner frees a record before a new ballot"),
    COPIES.planted("BUG_CLOSES_UNDER_THE_OLD_BALLOT", "a copy of the owner rolls without a ballot"),
    ROLLBACK.planted("BUG_A_VOTE_OUTLIVES_THE_EPOCH", "a node keeps its votes over a rollback"),
    ROLLBACK.planted("BUG_THE_ANCHOR_COMES_FIRST", "a crash leaves old votes in the new epoch"),
    ROLLBACK.planted("BUG_OLD_MANIFESTS_ARE_SERVED", "a session opens on nodes that lag behind"),
    ROLLBACK.planted("BUG_TESTIMONY_FROM_ANY_EPOCH", "a slot testifies while it still votes"),
    ROLLBACK.planted("BUG_A_SILENT_NODE_IS_NOT_AWAITED", "a session is retraced from too few"),
    ROLLBACK.planted("BUG_IT_IS_LOST_BEFORE_ITS_RECOVERY", "a rolled-back session is discarded"),
    UNDO.planted("BUG_THE_ALARM_STOPS_NO_PROOF", "a node frees on a rolled-back etcd's word"),
    UNDO.planted("BUG_A_ROLLED_BACK_SESSION_IS_COLLECTED", "a node frees before the recovery"),
    UNDO.planted("BUG_A_RECOVERY_ONLY_COUNTS_ON", "a recovery repeats an undone one's count"),
    UNDO.planted("BUG_HEADERS_GO_WITHOUT_A_STUB", "a drop is noted only by the open extent"),
    HINTS.planted("BUG_THE_MARK_IS_ENOUGH", "a deletion's mark frees without a hint"),
    HINTS.planted("BUG_HINT_AFTER_A_FAILED_SWAP", "a deletion that failed sends its hint"),
    HINTS.planted("BUG_THE_NAME_IS_ENOUGH", "a hint frees a later session of that name"),
    HINTS.planted("BUG_A_HINT_OUTLIVES_ITS_ERA", "a hint from before a rollback is believed"),
    FALSE_HINTS.planted("BUG_THE_HINT_IS_ENOUGH", "a hint frees without a deletion's mark"),
    DRAFTS.planted("BUG_UNLINK_UNCHECKED", "a draft's link is removed after its heir has taken it"),
    DRAFTS.planted("BUG_STAGE_UNCHECKED", "a draft that was given up replaces a session"),
    DRAFTS.planted("BUG_REFUSAL_UNRECORDED", "a draft is published after it was refused"),
    REPLACE.planted("BUG_HEIR_OF_ANY_TENURE", "a replacement outlasts a later resume"),
    REPLACE.planted("BUG_WITHDRAWS_A_RENEWED_HEIR", "a late withdrawal leaves the name free"),
    REPLACE.planted("BUG_WITHDRAWS_A_DUE_HEIR", "a session is deleted for an heir that has gone"),
    REPLACE.planted("BUG_DELETION_IGNORES_THE_HEIR", "a deletion gives the name to an heir"),
    REPLACE.planted("BUG_LINKS_A_LAPSED_HEIR", "an expiry gives the name to a cancelled draft"),
    REPLACE.planted("BUG_FOLLOWS_A_LAPSED_HEIR", "a resume gets a draft that is then withdrawn"),
    REPLACE.planted("BUG_DISCARD_LEAVES_THE_OLD", "a draft without its name is called published"),
    REPLACE_ON_DISKS.planted(
        "BUG_DISKS_COUNT_AS_LOST", "an unfit heir replaces a session on disks"
    ),
    REPLACE_ON_DISKS.planted(
        "BUG_PUBLISHER_CHECKS_ONCE", "a publisher renews an heir that is unfit"
    ),
    REPLACE.planted("BUG_BLOCKS_UNCHECKED", "a draft with a lost block replaces a session"),
    PUBLISH.planted("BUG_PUBLISHES_WITHOUT_COMPARING", "publishing compares no registrations"),
    PUBLISH.planted("BUG_REVISION_READ_AFTER_AGREEING", "publishing compares too late a revision"),
    PUBLISH.planted("BUG_LOOKS_BEFORE_REGISTERING", "publishing follows a node's last look"),
    PUBLISH.planted("BUG_A_REGISTRATION_SKIPS_THE_ROSTER", "publishing trusts an unkept roster"),
    DEPUTIES.planted("BUG_A_DEPUTY_WRITES_NO_KEY", "a deputy leaves no sign of its move"),
    DEPUTIES.planted("BUG_A_MOVE_UNDER_WAY_IS_TRUSTED", "a steward is its own late deputy"),
    FINAL.planted("BUG_READS_BEFORE_ANNOUNCING", "a verdict misses a move that is announced late"),
    FINAL.planted("BUG_OFFER_NEEDS_NO_TICKET", "a verdict is undone by an offer without a ticket"),
    FINAL.planted("BUG_ENDED_REBUILDS_DO_NOT_COUNT", "a verdict misses a short rebuild"),
    CLOSED_ONCE.planted("BUG_SEALS_CLOSED_MINORITY", "a closed mark on one slot is sealed"),
    ROLL.planted("BUG_RESUMER_REOPENS", "a resumer makes itself owner of a closed extent"),
    STEWARDED.planted("BUG_OWNER_IGNORES_NAME", "a refused owner ignores whom the mark names"),
    FOLLOW.planted("BUG_FOLLOWS_ANOTHER_OWNER", "an owner follows into another's extent"),
    FOLLOW.planted("BUG_FOLLOWS_INTO_SAME_EXTENT", "an owner follows into the extent it was in"),
    HIGH_BALLOT.planted("BUG_BALLOT_CARRIED_OVER", "a ballot is carried into the next extent"),
    ROLL.planted("BUG_CLOSED_MARK_CONFIRMS", "a closed mark confirms an owner's read"),
    LATE.planted("BUG_LATE_MARK_REPLACES", "a late mark replaces a longer one"),
    SWEEP.planted("BUG_FREED_SLOT_LOOKS_FRESH", "a deleted extent's slot answers as a fresh one"),
    DROP.planted("BUG_FREED_SLOT_LOOKS_FRESH", "a dropped extent's slot answers as a fresh one"),
    RESTART.planted("BUG_NEW_INCARNATION_COUNTS", "a new incarnation counts in a majority"),
    RACE.planted("BUG_PROMISED_TWICE", "a ballot is promised twice"),
    RACE.planted("BUG_RESUMER_SKIPS_WRITE_BACK", "a resumer skips the write-back"),
    ROLL.planted("BUG_RESUMER_USES_BALLOT_0", "a resumer uses ballot 0 in the next extent"),
    STEWARDED.planted("BUG_ONE_VOTE_DECIDES_WRITES", "one slot's vote fails writes definitely"),
    READERS.planted("BUG_READ_PICKS_FIRST", "an owner picks the version before it confirms"),
    READERS.planted("BUG_READER_SKIPS_WRITE_BACK", "a read-only handle skips the write-back"),
    READER_ROLL.planted("BUG_READER_TRUSTS_CLOSED", "a read-only handle trusts a closed mark"),
    DELETE.planted("BUG_DELETE_WITHOUT_CLOSING", "a session is deleted without closing"),
    DELETE.planted("BUG_DELETE_IGNORES_ROLL", "a deletion ignores a roll since it closed"),
    DELETE.planted("BUG_CLOSER_REPLACES_ENDING", "a deletion overrules a roll's closed mark"),
    DELETE.planted("BUG_CLOSED_FOR_DELETION_IS_NOT_FOUND", "a deletion shows before etcd has it"),
    EVICT.planted("BUG_EVICTION_DOES_NOT_COMPARE", "an eviction does not compare the mark"),
    EVICT.planted("BUG_EVICTION_COMPARES_BALLOT_ONLY", "an eviction overlooks a write"),
    EVICT.planted("BUG_EVICTION_COMPARES_LENGTH_ONLY", "an eviction overlooks a resume"),
    EVICT_TOUCH.planted("BUG_EVICTION_IGNORES_TOUCHES", "an eviction overlooks a touch"),
    EVICT_TOUCH.planted("BUG_TOUCH_IGNORES_PROMISES", "a touch slips between an eviction's rounds"),
    ROLL.planted("BUG_CLOSES_WITHOUT_RESERVING", "a closed mark names an extent that etcd lacks"),
    FOLLOW.planted("BUG_FOLLOWS_ONE_SLOTS_MARK", "an owner follows a closed mark on one slot"),
    TRIM.planted("BUG_TRIM_LISTS_AT_ONCE", "a trim lists its own slot after the lower ones"),
    TRIM.planted("BUG_TRIM_IGNORES_LISTINGS", "a trim lands after another steward's listing"),
    TRIM_MOVE.planted("BUG_TRIM_COUNTS_HIGHER_SLOTS", "a trim counts higher slots"),
    TRIM_MOVE.planted("BUG_TRIM_ON_STALE_MANIFEST", "a trim counts a retired holder"),
    TRIM_MOVE.planted("BUG_COPY_SKIPPED_FOR_HIGHER_SLOTS", "a move counts higher slots"),
    COLLECT.planted("BUG_COPY_BEFORE_NAMING", "a fragment is rebuilt before it is named"),
    COLLECT.planted("BUG_PROOF_OUTLIVES_ADOPTION", "an old proof frees a slot that has come since"),
    MOVES.planted("BUG_RETIRE_COMPARES_NODE_ONLY", "the second swap checks only who is incoming"),
    PARKING.planted("BUG_SILENT_NODE_IS_DROPPED", "a silent node that makes way is dropped"),
    PARKING.planted("BUG_LISTING_DOES_NOT_VERIFY", "a move ends on the word of a corrupt copy"),
    PARKING.planted("BUG_OTHERS_ARE_NOT_VERIFIED", "a spare fragment goes for corrupt ones"),
    WITNESS.planted("BUG_ANY_ARENA_WILL_DO", "a witness matches any arena"),
    WITNESS.planted("BUG_ONLY_THE_FINISHED_DIGEST_MATCHES", "a half-made change voids the witness"),
    WITNESS.planted("BUG_DIGEST_BEFORE_INCARNATION", "the witness takes the old arena's digest"),
    WITNESS.planted("BUG_START_LEAVES_TWO_DIGESTS", "both digests still match after a start"),
    WITNESS.planted("BUG_ARENA_BEFORE_WITNESS", "the arena changes before the witness"),
    WITNESS.planted("BUG_ANSWERS_BEFORE_THE_WITNESS_KNOWS", "a node answers ahead of its witness"),
    COMMIT.planted("BUG_PAGES_ARE_REUSED_AT_ONCE", "pages are reused before their release is safe"),
    COMMIT.planted("BUG_A_FAILED_FLUSH_IS_REPEATED", "a failed flush is repeated"),
    COMMIT.planted("BUG_ANSWERS_DURING_THE_COMMIT", "a Put is answered during its commit"),
    COMMIT.planted("BUG_A_START_VERIFIES_NOTHING", "a start trusts the last commit"),
    STAMP.planted("BUG_ETCD_BEFORE_THE_DISK", "etcd gets a stamp before the disk"),
    STAMP.planted("BUG_A_SECOND_STAMP_IS_DRAWN_EARLY", "a stamp is drawn while one is on its way"),
    STAMP.planted("BUG_A_DOUBT_IS_NOT_STORED", "a restart ends the doubt of a disk"),
    NAME.planted("BUG_DENIES_BEFORE_IT_IS_ADMITTED", "a slot is called gone before etcd was read"),
    NAME.planted("BUG_ANY_STAMP_WILL_DO", "an old disk takes its member's name"),
    NAME.planted("BUG_A_SUCCESSOR_DOES_NOT_OVERTAKE", "a blank disk needs a second forget"),
    LANDMARKS.planted("BUG_IGNORES_THE_TOMBSTONE", "a deletion is taken for a rollback"),
    LANDMARKS.planted("BUG_WRITES_BEFORE_THE_CHECK", "a node's write covers up a rollback"),
    GONE.planted("BUG_A_READ_IGNORES_THE_SUMMONS", "a node is admitted while it is forgotten"),
    ABSENT.planted("BUG_A_SLOT_IS_TAKEN_WITHOUT_A_PROOF", "any request makes a node take a slot"),
    ABSENT.planted("BUG_ANY_INCARNATION_VOTES", "a rebooted node votes in its absent slot"),
    ABSENT.planted("BUG_AN_ABSENT_SLOT_IS_FREED_WITHOUT_A_STAMP", "a freed slot is taken again"),
]

LARGE = [
    TOUCH_ROLL,
    session("five slots", owner(1, (1,), 1), owner(2, (2,)), STEWARD, W=5),
    session(
        "three extents",
        owner(1, (1,), rolls=True),
        owner(2, (2,)),
        STEWARD,
        EXTENTS=3,
    ),
    session(
        "three ballots, and a late mark",
        owner(1, (1,)),
        owner(2, (2,)),
        STEWARD,
        BALLOTS=3,
        TAKEOVERS=3,
        LATE=1,
    ),
    session(
        "two resumers and a steward", owner(1, (1,)), owner(2, (2,)), owner(3), STEWARD, TAKEOVERS=3
    ),
    session(
        "a reader, a resumer and a roll", owner(1, (1,), rolls=True), owner(2, (2,)), reader(1)
    ),
    session(
        "an owner follows a steward under a reader", owner(1, (1,)), reader(1), STEWARD, LATE=1
    ),
    Search("two recoveries run at once", "recovery.pml", {"TWO_RECOVERIES": 1}),
    freeing("two trims and a move", "Trim", "Trim", "Replace", "Fail"),
    *AS_BUILT,
]
