"""One of three hosts freezes, and the other two race for its sessions. Each goes to exactly one.

    python examples/scheduler.py

docs/guides/failover.md explains the calls. Copy the function `claim`.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import shardkeep

AGENTS = 15


def claim(client: shardkeep.Client, found: shardkeep.Claim, me: str) -> shardkeep.Session | None:
    """The session, or None if it has gone to somebody else. No two callers may have one label."""
    generation = found.generation
    while True:
        try:
            return client.resume(found.name, owner=me, if_generation=generation)
        except shardkeep.Conflict as conflict:
            if conflict.owner != me:
                return None
            generation = conflict.generation  # An attempt that ended in doubt had won.
        except shardkeep.NotFound:
            return None
        except (shardkeep.InDoubt, shardkeep.Unavailable, shardkeep.LostForNow):
            continue


class Host:
    def __init__(self, client: shardkeep.Client, label: str):
        self.client = client
        self.label = label
        self.sessions: list[shardkeep.Session] = []

    def take_over_from(self, dead: str) -> None:
        for found in self.client.owned_by(dead):
            if session := claim(self.client, found, self.label):
                self.sessions.append(session)

    def work(self) -> None:
        """Each step is a block that holds its own index."""
        for session in list(self.sessions):
            try:
                session.append(b"%d" % len(session))
            except shardkeep.Fenced:
                self.sessions.remove(session)


def main() -> None:
    names = [f"agent-{number}" for number in range(AGENTS)]
    with shardkeep.LocalCluster(racks=14) as cluster, ThreadPoolExecutor() as pool:
        frozen, *others = (Host(cluster.connect(), f"host-{number}") for number in range(3))
        frozen.sessions = [frozen.client.create(name, owner=frozen.label) for name in names]
        frozen.work()

        list(pool.map(lambda host: host.take_over_from(frozen.label), others))
        for host in (*others, frozen):
            host.work()
            print(f"{host.label} has {len(host.sessions)} sessions.")

        for name in names:
            with frozen.client.open(name) as session:
                if [block for _, block in session.blocks()] != [b"0", b"1"]:
                    sys.exit(f"{name} has lost a step, or has taken one twice.")
        print("Every session has gone on exactly once.")


if __name__ == "__main__":
    main()
