"""The rules of the code's shape that no compiler checks."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# From the bottom up. A folder includes only itself and folders on earlier lines.
LAYERS = [
    {"base"},
    {"coding", "wire"},
    {"core/flow", "core/store"},
    {"core/catalog", "core/disk", "core/paxos"},
    {"core/membership"},
    {"core/manifests"},
    {"core/stripe", "core/placement"},
    {"core/session", "core/holder", "core/gateway", "core/relay"},
    {"core/repair", "core/epoch"},
    {"core/server"},
    {"io/file"},
    {"io/crypto"},
    {"io/net"},
    {"io/access", "io/etcd", "io/monitor", "io/drive"},
    {"app/client", "app/daemon"},
    {"app/serve"},
    {"app/cli"},
]
LEVEL = {folder: level for level, line in enumerate(LAYERS) for folder in line}

# The two largest folders have parts. Each is listed with the headers that others may include, from
# the bottom up. A part includes only earlier ones, and the folder's own files may include any.
PARTS = {
    "core/session/records": {"block_class", "table", "log", "log_cache", "inheritance"},
    "core/session/context": {"context", "catalog_client", "coalescer", "seed_poll", "doubt"},
    "core/session/log": {
        "log_end",
        "successor",
        "catch_up",
        "keep_alive",
        "listing_steps",
    },
    "core/session/read": {"reader", "stream", "batch_read", "wholeness", "hold"},
    "core/session/write": {"writer", "change", "compactor", "outbox", "ttl_setter"},
    "core/session/follow": {"follower"},
    "core/session/fork": {"snapshot_taker", "snapshot_lookup"},
    "core/repair/context": {
        *("repair_context", "stewardship", "steps", "time_to_live", "questions"),
        "manifest_doubts",
    },
    "core/repair/detect": {
        *("bulk_notes", "damage_reporter", "handicap", "loss_notes", "orphan_sweeper", "scrubber"),
        *("total_loss", "link_check", "retired_recovery"),
    },
    "core/repair/scan": {"block_table", "log_summary", "extent_state", "slot_zones"},
    "core/repair/plan": {"guests", "repair_plan", "slot_assignment", "task_list"},
    "core/repair/rebuild": {
        *("rebuilder", "repair_tasks", "manifest_changes", "trim", "balance", "zones", "helpers"),
        *("clearance", "notices"),
    },
    "core/repair/steward": {
        "steward",
        "safety",
        "readiness",
        "places",
        "remains_watch",
        "stand_in",
    },
    "core/repair/eviction": {"evictor", "draft_sweeper"},
}

IO_OR_CHANCE = re.compile(
    r"#include <(boost/(asio|beast)|sys/|netinet/|unistd|fcntl|fstream|filesystem|thread|future)"
    r"|_clock::now|::clock::now|clock_gettime|random_device|\brand\(|\bgetenv\(|std::j?thread"
)
MAX_FILE_LINES = 600


def sources(*folders):
    files = [p for f in folders for p in (ROOT / f).rglob("*") if p.suffix in {".cc", ".h"}]
    assert files
    return files


def part_of(path):
    return path.parent.relative_to(ROOT / "src").as_posix()


def layer_of(folder):
    return folder.rpartition("/")[0] if folder in PARTS else folder


def folder_of(path):
    return layer_of(part_of(path))


def headers(path):
    """The folder and the name of each of the project's headers that it includes."""
    return re.findall(r'^#include "([\w/]+)/(\w+)', path.read_text(), re.MULTILINE)


def includes(path):
    return [layer_of(folder) for folder, _ in headers(path)]


def test_every_folder_has_its_place_in_the_layers():
    assert {folder_of(path) for path in sources("src")} <= LEVEL.keys()


def test_includes_point_only_downwards():
    upwards = [
        f"{path} includes {other}/"
        for path in sources("src")
        for other in includes(path)
        if other not in {folder_of(path), "shardkeep"}
        and LEVEL.get(other, len(LEVEL)) >= LEVEL[folder_of(path)]
    ]
    assert upwards == []


def test_a_part_is_used_only_through_its_headers_and_only_by_later_parts():
    order = list(PARTS)

    def is_allowed(user, folder, name):
        if folder not in PARTS:
            return user not in PARTS or folder != layer_of(user) or name == "tuning"
        is_later = user not in PARTS or order.index(user) > order.index(folder)
        return user == folder or (is_later and name in PARTS[folder])

    assert [
        f"{path} includes {folder}/{name}.h"
        for path in sources("src")
        for folder, name in headers(path)
        if not is_allowed(part_of(path), folder, name)
    ] == []


def test_the_public_headers_stand_alone():
    assert {other for path in sources("include") for other in includes(path)} == {"shardkeep"}


def test_the_core_has_no_socket_no_clock_no_thread_and_no_randomness_of_its_own():
    found = [
        f"{path}: {match.group()}"
        for path in sources("src")
        if not folder_of(path).startswith(("io/", "app/"))
        for match in IO_OR_CHANCE.finditer(path.read_text())
    ]
    assert found == []


def test_there_are_no_coroutines_because_gcc_12_miscompiles_them():
    pattern = re.compile(r"\bco_(await|return|yield)\b")
    files = sources("lab", "sim", "src")
    assert [path for path in files if pattern.search(path.read_text())] == []


def test_files_stay_short():
    files = sources("bench", "examples", "include", "lab", "sim", "src", "tests")
    assert [path for path in files if path.read_text().count("\n") > MAX_FILE_LINES] == []


def test_no_two_classes_share_a_name():
    """It misleads a reader. Within one namespace it also links, and then crashes."""
    definition = re.compile(r"^(?:class|struct|enum class) (\w+)(?: final)? (?::|\{)", re.MULTILINE)
    files = sources("include", "src")
    names = [name for path in files for name in definition.findall(path.read_text())]
    assert {name for name in names if names.count(name) > 1} == set()


def test_no_two_tuning_constants_share_a_name():
    constant = re.compile(r"^inline constexpr \S+ (k\w+)", re.MULTILINE)
    headers = [path for path in sources("src") if path.name in {"tuning.h", "limits.h"}]
    names = [name for path in headers for name in constant.findall(path.read_text())]
    assert names
    assert {name for name in names if names.count(name) > 1} == set()


def test_every_header_opens_with_what_it_is_for():
    files = sources("bench", "include", "lab", "python/binding", "sim", "src", "tests")
    headers = [path for path in files if path.suffix == ".h"]
    assert [path for path in headers if not path.read_text().startswith("// ")] == []
