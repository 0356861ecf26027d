"""Parses and validates workload files, which workloads/FORMAT.md defines."""

import tomllib
from dataclasses import dataclass

from lab.errors import LabError

from . import tables, units
from .tables import Table, positive

FLAT_OUT = "max"
FAULTS = ("power_off", "kill", "rollback", "pause", "cut", "slow", "corrupt")
CONDITIONS = ("delay", "busy")  # Faults of the whole cluster, which have no targets.
PICKS = ("random", "adjacent", "busiest", "metadata_leader", "previous")
UNITS = ("racks", "nodes", "metadata_members")
MIN_BLOCK_BYTES = 8  # A block begins with its content id.
MAX_BLOCK_BYTES = 16 * units.MiB
DEFAULT_QUEUE_S = 0.020


@dataclass(frozen=True)
class Cluster:
    racks: int
    nodes_per_rack: int
    node_memory: int
    link: float | None  # Bytes a second, as all rates.
    rack_uplink: float | None
    racks_per_zone: int | None
    queue_s: float = DEFAULT_QUEUE_S  # What each queue of a link holds, at the link's rate.
    priorities: bool = False
    zone_round_trip_s: float = 0
    node_disk: int | None = None


@dataclass(frozen=True)
class Critical:
    first: int = 0
    last: int = 0
    share: float = 0


@dataclass(frozen=True)
class Trace:
    file: str
    bytes_per_token: float
    speed: float


@dataclass(frozen=True)
class Group:
    name: str
    sessions: int
    size: tuple[int, int] | None
    block: tuple[int, int]
    critical: Critical
    append_rate: float | str
    read_rate: float | str
    overwrite: float
    truncate: float
    burst: int
    lifetime_s: float | None
    skew: float
    trace: Trace | None
    forks: bool = False


@dataclass(frozen=True)
class Event:
    at_s: float
    do: str
    every_s: float | None = None
    times: int = 1
    # Of a fault:
    unit: str | None = None
    targets: int | None = None
    pick: str = "random"
    for_s: float | None = None
    one_way: bool = False
    share: float = 1
    link: float | None = None
    loss: float = 0
    count: int = 0
    round_trip_s: float = 0
    threads_per_core: int = 0
    # Of a resume:
    group: str | None = None
    over_s: float = 0
    read: str = "critical"
    zombie: bool = False
    follow_s: float = 0


@dataclass(frozen=True)
class Workload:
    name: str
    duration_s: float
    seed: int | None
    cluster: Cluster
    groups: tuple[Group, ...]
    events: tuple[Event, ...]
    expect: dict[str, dict[str, float]]


def read_document(path, overrides=()) -> dict:
    """The file's TOML, changed by overrides such as `group.storm.sessions=8` or `event.0.at=5s`."""
    try:
        with open(path, encoding="utf-8-sig") as file:
            document = tomllib.loads(file.read())
    except (OSError, UnicodeError, tomllib.TOMLDecodeError) as error:
        raise LabError(f"{path}: {error}") from None
    for override in overrides:
        _override(document, override)
    return document


def _override(document, override):
    path, equals, text = override.partition("=")
    *steps, last = path.split(".")
    try:
        place = document
        for step in steps:
            place = place[_key_in(place, step)]
        key = _key_in(place, last)
        if equals and not text:
            del place[key]
        else:
            place[key] = _toml_or_text(override.split("=", 1)[1])
    except (LookupError, TypeError, ValueError):
        raise LabError(
            f"--set {override}: no such place; try duration=30s, group.NAME.sessions=8, "
            "event.0.at=5s, or cluster.link= to remove a key"
        ) from None


def _key_in(place, step):
    if not isinstance(place, list):
        return step
    return int(step) if step.isdigit() else [item.get("name") for item in place].index(step)


def _toml_or_text(text):
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text


def parse(document) -> Workload:
    with Table("the workload", document) as top:
        name = top.get("name", tables.text)
        duration_s = top.get("duration", positive(units.seconds))
        seed = top.get("seed", tables.whole, None)
        cluster = top.get("cluster", tables.table)
        groups = top.get("group", tables.array)
        events = top.get("event", tables.array, [])
        expect = top.get("expect", tables.table, {})
    workload = Workload(
        name,
        duration_s,
        seed,
        _cluster(cluster),
        tuple(_group(f"group {i}", group) for i, group in enumerate(groups)),
        tuple(_event(f"event {i}", event) for i, event in enumerate(events)),
        {key: _bound(key, bound) for key, bound in expect.items()},
    )
    _check_references(workload)
    return workload


def _cluster(values):
    with Table("cluster", values) as table:
        cluster = Cluster(
            racks=table.get("racks", tables.count),
            nodes_per_rack=table.get("nodes_per_rack", tables.count),
            node_memory=table.get("node_memory", positive(units.size)),
            link=table.get("link", positive(units.link), None),
            rack_uplink=table.get("rack_uplink", positive(units.link), None),
            racks_per_zone=table.get("racks_per_zone", tables.count, None),
            queue_s=table.get("queue", positive(units.seconds), DEFAULT_QUEUE_S),
            priorities=table.get("priorities", tables.flag, False),
            zone_round_trip_s=table.get("zone_round_trip", units.seconds, 0),
            node_disk=table.get("node_disk", positive(units.size), None),
        )
    if cluster.zone_round_trip_s and not cluster.racks_per_zone:
        raise LabError("cluster: zone_round_trip needs zones; set racks_per_zone")
    return cluster


def _group(where, values):
    with Table(where, values) as table:
        group = Group(
            name=table.get("name", tables.text),
            sessions=table.get("sessions", tables.count),
            size=table.get("size", _size_bounds, None),
            block=table.get("block", _size_bounds, (2 * units.MiB,) * 2),
            critical=table.get("critical", _critical, Critical()),
            append_rate=table.get("append_rate", _pace, 0),
            read_rate=table.get("read_rate", _pace, 0),
            overwrite=table.get("overwrite", tables.share, 0),
            truncate=table.get("truncate", tables.share, 0),
            burst=table.get("burst", tables.count, 1),
            lifetime_s=table.get("lifetime", positive(units.seconds), None),
            skew=table.get("skew", tables.number, 0),
            trace=table.get("trace", _trace, None),
            forks=table.get("forks", tables.flag, False),
        )
    if (group.size is None) == (group.trace is None):
        raise LabError(f"{where}: give either size or trace")
    if group.forks and (group.trace or group.append_rate or group.read_rate or group.lifetime_s):
        raise LabError(f"{where}: forks only resume, so give them no rates, trace or lifetime")
    if group.block[0] < MIN_BLOCK_BYTES or group.block[1] > MAX_BLOCK_BYTES:
        raise LabError(f"{where}: block should be between 8B and 16MiB")
    return group


def _size_bounds(value):
    if not isinstance(value, list):
        return (units.size(value),) * 2
    bounds = tuple(map(units.size, value))
    if len(bounds) != 2 or not 0 < bounds[0] <= bounds[1]:
        raise LabError(f"{value!r} should be two sizes above 0, the smaller first")
    return bounds


def _pace(value):
    return FLAT_OUT if value == FLAT_OUT else units.rate(value)


def _critical(values):
    with Table("its table", values) as table:
        critical = Critical(
            table.get("first", tables.whole, 0),
            table.get("last", tables.whole, 0),
            table.get("share", tables.share, 0),
        )
    if "share" in values and len(values) > 1:
        raise LabError("give either first and last, or share")
    return critical


def _trace(values):
    with Table("its table", values) as table:
        return Trace(
            table.get("file", tables.text),
            table.get("bytes_per_token", positive(tables.number)),
            table.get("speed", positive(tables.number), 1),
        )


def _event(where, values):
    with Table(where, values) as table:
        do = table.get("do", tables.one_of(*FAULTS, *CONDITIONS, "resume"))
        if do is tables.REQUIRED:
            raise LabError(f"{where}: 'do' is missing")
        event = Event(
            at_s=table.get("at", units.seconds),
            do=do,
            every_s=table.get("every", positive(units.seconds), None),
            times=table.get("times", tables.count, 1),
            **_keys_of_kind(table, do),
        )
    if ("every" in values) != ("times" in values):
        raise LabError(f"{where}: every and times go together")
    units_given = sum(unit in values for unit in UNITS)
    if do in FAULTS and (units_given > 1 or not units_given and event.pick != "previous"):
        raise LabError(f"{where}: give one of {', '.join(UNITS)}")
    if do == "slow" and not (event.link or event.loss):
        raise LabError(f"{where}: slow needs link or loss")
    return event


def _keys_of_kind(table, do):
    if do == "resume":
        return _resume_keys(table)
    return _condition_keys(table, do) if do in CONDITIONS else _fault_keys(table, do)


def _condition_keys(table, do):
    keys = {"for_s": table.get("for", positive(units.seconds), None)}
    if do == "delay":
        return keys | {"round_trip_s": table.get("round_trip", positive(units.seconds))}
    return keys | {"threads_per_core": table.get("threads_per_core", tables.count)}


def _resume_keys(table):
    return {
        "group": table.get("group", tables.text),
        "over_s": table.get("over", units.seconds, 0),
        "read": table.get("read", tables.one_of("critical", "all"), "critical"),
        "follow_s": table.get("follow", units.seconds, 0),
        "zombie": table.get("zombie", tables.flag, False),
    }


def _fault_keys(table, do):
    keys = {"pick": table.get("pick", tables.one_of(*PICKS), "random")}
    for unit in UNITS:
        if targets := table.get(unit, tables.count, None):
            keys |= {"unit": unit, "targets": targets}
    if do == "corrupt":
        return keys | {"count": table.get("count", tables.count)}
    keys["for_s"] = table.get("for", positive(units.seconds), None)
    if do == "cut":
        keys["one_way"] = table.get("one_way", tables.flag, False)
        keys["share"] = table.get("share", tables.share, 1)
    if do == "slow":
        keys["link"] = table.get("link", positive(units.link), None)
        keys["loss"] = table.get("loss", tables.share, 0)
    return keys


def _bound(key, values):
    with Table(f"expect: {key!r} (a dotted key needs quotes)", values) as table:
        table.get("min", tables.number, None)
        table.get("max", tables.number, None)
    if not values:
        raise LabError(f"expect: {key!r} needs min or max")
    return values


def _check_references(workload):
    names = [group.name for group in workload.groups]
    if not names or len(set(names)) < len(names):
        raise LabError("there should be at least one [[group]], each with a name of its own")
    for i, event in enumerate(workload.events):
        if event.do == "resume" and event.group not in names:
            raise LabError(f"event {i}: no group is called {event.group!r}; use {', '.join(names)}")
        if event.at_s >= workload.duration_s:
            raise LabError(f"event {i}: it should be at a time within the duration")
