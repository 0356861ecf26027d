"""Works out a session's blocks from its manifest, marks and listings, as R9 describes it."""

from collections import defaultdict
from collections.abc import Iterator


def mark_rank(mark: dict) -> tuple:
    return int(mark["ballot"]), mark.get("last_run", {}).get("end", 0), mark["closed"]


def _records_of(extent: str, mark: dict, headers: dict) -> Iterator[tuple[int, str]]:
    """A mark has only its last run, and the first header of each run names the one before. If that
    header is missing, so that the record is a gap, the earlier runs are left out."""
    runs, run = [], mark.get("last_run")
    while run:
        runs.append(run)
        run = headers.get((extent, run["start"], run["ballot"]), {}).get("previous_run")
    for run in reversed(runs):
        yield from ((number, run["ballot"]) for number in range(run["start"], run["end"]))


def blocks_of(manifest: dict, open_mark: dict, listings: dict) -> tuple[list[dict], list[str]]:
    """Each block with its holders, and the extents in which some record has no header anywhere.

    `listings` has the entries of each (extent id, slot) that answered.
    """
    headers = {}
    held = defaultdict(list)
    for (extent, slot), entries in sorted(listings.items()):
        for entry in entries:
            record = extent, entry["header"]["number"], entry["header"]["ballot"]
            headers[record] = entry["header"]
            if entry["held"]:
                held[record].append(slot)

    latest, tiers, gaps = {}, {}, []
    for extent in manifest["extents"]:
        mark = open_mark if extent is manifest["extents"][-1] else extent["mark"]
        for number, ballot in _records_of(extent["id"], mark, headers):
            header = headers.get((extent["id"], number, ballot))
            if header is None:
                gaps.append(extent["id"])
                continue
            if "demotes" in header:
                tiers[header["demotes"]] = "BULK"
            if "block" in header:
                latest[header["block"]["index"]] = extent["id"], number, ballot
                tiers[header["block"]["index"]] = header["block"]["tier"]

    length = open_mark["blocks"]
    blocks = []
    for index in range(length):
        extent, number, ballot = record = latest.get(index, (None, None, None))
        in_window = not manifest["critical_first"] <= index < length - manifest["critical_last"]
        critical = tiers.get(index) == "PINNED" or in_window
        name = {"extent": extent, "record": number, "ballot": ballot}
        blocks.append(name | {"critical": critical, "held": held[record]})
    return blocks, sorted(set(gaps))
