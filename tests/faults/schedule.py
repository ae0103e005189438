"""Which faults strike, whom and when. The seed fixes all of it."""

import os
from dataclasses import dataclass, replace
from random import Random

ROUNDS = {
    "round 0": ["sample", "survey", "probe", "plan"],
    "round 1": ["route", "check-ids", "home"],
    "round 2": ["repeats", "sketch", "match"],
    "round 3": ["refine", "measure", "complete", "answer"],
    "round 4": ["merge", "resolve", "finish"],
}
WRITE = ["store.write", "store.before_sync", "store.after_sync", "store.after_rename", "store.durable"]

SCORING = ("score-ask", "score-measure", "scores")

PHASES = {
    **{
        name: [f"task.{stage}.{side}" for stage in stages for side in ("start", "end")]
        for name, stages in ROUNDS.items()
    },
    "scoring": [f"task.{stage}.{side}" for stage in SCORING for side in ("start", "end")],
    "result write": [*WRITE, "store.between_copies"],
    "commit": ["submit.after_record", *["commit.before", "commit.after"] * 2],
    "ingest": [*WRITE, "ingest.before_record", "ingest.after_record"],
    "collection": ["collect.before_delete"],
    "repair": ["repair.before_copy", "repair.after_copy"],
}
"""The failpoints at which a fault can strike in each phase."""

ONE = ["holder", "holder", "holder", "coordinator", "ray head", "etcd leader", "shared host"]
MANY = ["etcd quorum", "everything"]
ETCD = ["holder", "etcd leader", "etcd member"]

TARGETS = {
    "kill node": ["holder", "holder", "coordinator"],
    "kill process": ["holder", "ray head", "etcd leader"],
    "kill host": ONE + MANY,
    "power loss": [*ONE, *MANY, "everything"],
    "stall": ["holder"],
    "pause node": ["holder", "coordinator"],
    "pause host": ONE + MANY,
    "partition": [*ONE, "etcd quorum"],
    "one-way partition": ONE,
    "cut link": ONE,
    "empty disk": ETCD,
    "old disk": ETCD,
    "flip bits": ["holder"],
    "full disk": ETCD,
    "failed fsync": ETCD,
    "slow disk": ETCD,
    "clock jump": ONE,
}
"""Whom each action may strike. The holder is the process that was caught at the failpoint."""

SCRIPTS = {
    "ambush an acknowledgement": "ingest",
    "ambush a commit": "commit",
    "depose a coordinator": "commit",
    "amnesia": "ingest",
}
"""Faults in several steps, each aimed at one promise, and their phases."""

CLOSING = {
    "replace disks before a commit": ("commit", "commit.before"),
    "replace disks before an acknowledgement": ("ingest", "ingest.before_record"),
}
"""One of these follows every run's other faults, once the cluster is whole. Their phases and failpoints."""

OPERATIONS = ["long absence", "cold start", "drain", "replace member", "exodus", "restore"]
"""The faults of large runs alone. See `operations`."""
RETURN = "old members return"
"""One more operation, which follows the other faults of each run that has a restore."""

FOLDERS = ["empty folder", "old folder"]
DESTRUCTIVE = {"empty disk", "old disk", "flip bits", "dead disk", "emptied disk", "preemption", *FOLDERS}

READERS = [f"task.{stage}.start" for stage in ("home", "match", "refine", "join", "finish")]
"""Where a task is about to fetch other tasks' files, each host's through one of its nodes: the relay."""
RELAY_ACTIONS = ["kill node", "pause node", "stall", *FOLDERS]


def keeps_columns(seed: int) -> bool:
    """Whether batches have kept columns, and the run ends with inputs that change under their readers."""
    return seed % 5 == 0


def is_wide(seed: int) -> bool:
    """Seeds in an odd thousand have several nodes on every host, many regions, and faults aimed at relays."""
    return seed // 1000 % 2 == 1


def is_large(seed: int) -> bool:
    """Seeds 2000 to 3999 of every 4000 have five to seven hosts, and every other fault is an operation."""
    return seed // 2000 % 2 == 1


def is_parted(seed: int) -> bool:
    """Seeds in an odd ten thousand, unless they are wide, have jobs of few regions whose parts are stolen."""
    return seed // 10_000 % 2 == 1 and not is_wide(seed)


SLOW_PARTS = [f"task.{stage}.start" for stage in ("search", "match", "join")]
"""Where the tasks of such a run sleep, so that its small regions are worth a thief's copy."""
AMID_THEFTS = [f"task.{stage}.end" for stage in ("index", "search", "search", "match", "match", "join")]


FIRST_STAGED_SEED = 10**9


def is_staged(seed: int) -> bool:
    """Seeds from a billion on aim at every stage of every kind of job, whatever else their digits make them."""
    return seed >= FIRST_STAGED_SEED


COMBINED = {"scores": True, "scoring": "combined"}
STAGES = {
    stage: options
    for stages, options in [
        ("route check-ids repeats finish", {}),
        ("home", {"parts": 1}),
        ("index search", {"parts": 3}),
        ("sketch match refine measure complete answer merge resolve", {"max-replication": 2}),
        ("send join", {"max-replication": "inf"}),
        ("score-ask score-scale score-answer score-measure score-combine score-rank scores", COMBINED),
    ]
    for stage in stages.split()
}
"""The stages after the plan, each with the options that give a job that stage."""
STAGE_POINTS = [f"task.{stage}.{side}" for stage in STAGES for side in ("start", "end")]
LOSSES = ["kill node", "kill node", "power loss", "empty disk", "pause node"]
"""The actions after which tasks must be redone."""
DRAINED_DEPOSAL = "drain and depose"
"""Takes the place of a plain deposal in staged runs that have one fault at a time. See `operations`."""

FIRST_SEGMENTED_SEED = 2 * 10**9


def is_segmented(seed: int) -> bool:
    """Seeds from two billion on are staged too, but their regions have segments, and their faults `AIMS` of their own."""
    return seed >= FIRST_SEGMENTED_SEED


def around(stages: str) -> list[str]:
    return [f"task.{stage}.{side}" for stage in stages.split() for side in ("start", "end")]


ID_POINTS = ["task.route.end", *around("check-ids resend-ids recheck-ids")]
AIMS = {
    "before the rules": around("limit scan resend-ids recheck-ids index"),
    "choosing the rules": around("profile price balance"),
    "after the rules": around("search sketch match refine measure send join"),
    "shrinking": around("shrink shrink shrink complete answer merge finish"),
    # The job that these strike has a repeated id, and so must fail. It never comes to the last of them.
    "repeated id": ID_POINTS[:-1],
    "verification": ["verify.before_read"],
}
"""The phases of a segmented run, and their failpoints."""

FIRST_PACED_SEED = 3 * 10**9


def is_paced(seed: int) -> bool:
    """Seeds from three billion on are segmented too, but their faults have the `PACED_AIMS`."""
    return seed >= FIRST_PACED_SEED


PACED_AIMS = {
    "recording the pace": ["pace.before", "pace.after"],
    "using the pace": around("balance"),
    "late sender": ["task.match.end"],
}
"""The phases of a paced run, and their failpoints."""
LATE_SENDER = "task.sketch.end"
"""Where one sender is held in the phase "late sender", so that only parts that do not wait for it can end."""
PACED_ACTIONS = [*LOSSES, "pause node", "partition", "silent connections"]

FIRST_AILING_SEED = 4 * 10**9


def is_ailing(seed: int) -> bool:
    """Seeds from four billion on are paced too, but every other fault is one under which all nodes run on."""
    return seed >= FIRST_AILING_SEED


DISK_AILMENTS = ["dead disk", "read-only disk", "emptied disk", "stuck disk"]
ORDEALS = ["loss after an ailment", "lasting cut", "restore under load"]
"""The faults of ailing runs that have several steps. See `operations`."""

FIRST_LAGGING_SEED = 5 * 10**9
SLOW_COPY = "ambush a slow copy"
"""The first fault of a lagging run. See `Nemesis.ambush`."""


def is_lagging(seed: int) -> bool:
    """Seeds from five billion on are ailing too, but begin with a `SLOW_COPY`."""
    return seed >= FIRST_LAGGING_SEED


FIRST_RACKED_SEED = 6 * 10**9
RACK_ACTIONS = ["power loss", "kill host", "pause host", "dead switch"]
LOST_RACK = "lose a rack"
"""The first fault of a racked run. See `operations`."""


def is_racked(seed: int) -> bool:
    """Seeds from six billion on are lagging too, but have six hosts in three racks, and faults that take a whole rack."""
    return seed >= FIRST_RACKED_SEED


def has_three_copies(seed: int) -> bool:
    return is_racked(seed) and seed % 4 >= 2


FIRST_SCOUTED_SEED = 7 * 10**9
#: The length of this list is part of what each seed draws.
SCOUTING = around("lighten scout-search scout-match scout-match")
SCOUT_ACTIONS = ["kill node", "kill host", "pause host", "partition", "preemption"]
SPOILED_HELP = "spoil light copies and leads"


def is_scouted(seed: int) -> bool:
    """Seeds from seven billion on are racked too, but all their other faults are notices, or are aimed at scouts."""
    return seed >= FIRST_SCOUTED_SEED


@dataclass(frozen=True)
class Fault:
    action: str
    target: str
    phase: str
    failpoint: str
    seconds: float
    """How long it lasts. Pauses, partitions and clock jumps outlast a lease, but for some of a relay's."""
    gap: float
    """The wait before the next fault, where faults overlap."""
    seed: int


@dataclass(frozen=True)
class Schedule:
    one_at_a_time: bool
    faults: list[Fault]
    closing: Fault


def draw(seed: int, lease_seconds: float) -> Schedule:
    """Even seeds let the cluster recover after each fault. Odd seeds pile faults on one another."""
    rng = Random(f"{seed} faults")
    only = os.environ.get("ONLY_FAULT")  # to hunt a bug that needs many tries
    one_at_a_time = seed % 2 == 0 and only != "amnesia"
    faults = []
    for _ in range(5 if one_at_a_time else 8):
        # Amnesia is several faults, and so is a blow during a repair, which takes an earlier loss.
        action = rng.choice([name for name in (*TARGETS, *SCRIPTS) if name != "amnesia" or not one_at_a_time])
        action = only or action
        phases = [phase for phase in PHASES if phase != "repair" or not one_at_a_time]
        phase = SCRIPTS.get(action) or rng.choice([*phases, "ingest", "commit"])
        outlasts = "pause" in action or "partition" in action or action in ("cut link", "clock jump")
        fault = Fault(
            action=action,
            target=rng.choice(TARGETS.get(action, [""])),
            phase=phase,
            failpoint="" if action in SCRIPTS else rng.choice(PHASES[phase]),
            seconds=round(rng.uniform(0.5, 3) * rng.choice([1, 1, 1, 4]) + lease_seconds * outlasts, 1),
            gap=round(rng.uniform(0, 2), 1),
            seed=rng.getrandbits(32),
        )
        faults.append(fault)
    if is_wide(seed) and not only:
        faults[::2] = [aimed_at_a_relay(fault, lease_seconds) for fault in faults[::2]]
    if is_large(seed) and not only:
        chosen = Random(f"{seed} operations").sample(OPERATIONS, len(faults) // 2)
        for index, action in enumerate(chosen):
            faults[2 * index + 1] = replace(faults[2 * index + 1], action=action, target="", failpoint="")
    if is_parted(seed):
        faults = [amid_thefts(fault) for fault in faults]
    if is_staged(seed) and not only:
        faults = [at_any_stage(fault, seed, lease_seconds) for fault in faults]
    if is_segmented(seed) and not only:
        faults = [amid_segments(fault, seed, lease_seconds) for fault in faults]
    if is_paced(seed) and not only:
        faults = [around_the_pace(fault, lease_seconds) for fault in faults]
    if is_ailing(seed) and not only:
        chosen = Random(f"{seed} ailments").sample([*DISK_AILMENTS, *ORDEALS], len(faults[::2]))
        for index, action in enumerate(chosen):
            faults[2 * index] = as_ailment(faults[2 * index], action, lease_seconds)
    if is_lagging(seed) and not only:
        faults.insert(0, Fault(SLOW_COPY, "", "ingest", "", 0, 0, Random(f"{seed} lag").getrandbits(32)))
    if is_racked(seed) and not only:
        faults = [against_a_rack(fault, lease_seconds) for fault in faults]
        faults.insert(0, lost_rack(seed))
    if is_scouted(seed) and not only:
        faults = [lost_rack(seed), *notices_and_scouts(seed, lease_seconds)]
    if any(fault.action == "restore" for fault in faults):
        faults.append(Fault(RETURN, "", "", "", 0, 0, Random(f"{seed} return").getrandbits(32)))
    return Schedule(one_at_a_time, faults, closing_fault(seed))


def at_any_stage(fault: Fault, seed: int, lease_seconds: float) -> Fault:
    """Moves a plain fault to any stage, and turns half of them into the loss of a worker or the coordinator."""
    if fault.action == "depose a coordinator" and seed % 2 == 0:
        return replace(fault, action=DRAINED_DEPOSAL)
    if not fault.failpoint or fault.phase in ("exchange", "thefts"):
        return fault
    rng = Random(f"{fault.seed} stage")
    points = [point for point in STAGE_POINTS if not (is_parted(seed) and point in SLOW_PARTS)]
    fault = replace(fault, phase="any stage", failpoint=rng.choice(points))
    if rng.random() < 0.5:
        return fault
    target, seconds = rng.choice(["holder", "holder", "coordinator"]), lease_seconds + rng.randint(1, 3)
    return replace(fault, action=rng.choice(LOSSES), target=target, seconds=seconds)


def amid_segments(fault: Fault, seed: int, lease_seconds: float) -> Fault:
    """Moves a plain fault to one of the `AIMS`, and turns two in three into the loss of a worker or the coordinator."""
    if not fault.failpoint or fault.phase == "exchange":
        return fault
    rng = Random(f"{fault.seed} segments")
    (phase,) = rng.choices(list(AIMS), weights=[2, 3, 2, 2, 2, 1])
    points = [point for point in AIMS[phase] if not (is_parted(seed) and point in SLOW_PARTS)]
    fault = replace(fault, phase=phase, failpoint=rng.choice(points))
    if rng.random() < 1 / 3:
        return fault
    target, seconds = rng.choice(["holder", "holder", "coordinator"]), lease_seconds + rng.randint(1, 3)
    return replace(fault, action=rng.choice(LOSSES), target=target, seconds=seconds)


def around_the_pace(fault: Fault, lease_seconds: float) -> Fault:
    """Moves a plain fault to one of the `PACED_AIMS`, where it takes the coordinator, an owner or a sender away."""
    if not fault.failpoint or fault.phase == "exchange":
        return fault
    rng = Random(f"{fault.seed} pace")
    (phase,) = rng.choices(list(PACED_AIMS), weights=[3, 1, 3])
    targets = {
        "recording the pace": ["holder", "holder", "holder", "another host"],
        "using the pace": ["holder", "coordinator"],
        "late sender": ["holder", "late sender", "coordinator", "another host"],
    }
    return replace(
        fault,
        action=rng.choice(PACED_ACTIONS),
        target=rng.choice(targets[phase]),
        phase=phase,
        failpoint=rng.choice(PACED_AIMS[phase]),
        seconds=lease_seconds + rng.randint(1, 3),
    )


def as_ailment(fault: Fault, action: str, lease_seconds: float) -> Fault:
    """A disk's ailment strikes where something is stored or confirmed, and may last until its node has given up."""
    if action in ORDEALS:
        return replace(fault, action=action, target="", phase="", failpoint="")
    rng = Random(f"{fault.seed} ailment")
    phase = rng.choice(["ingest", "ingest", "result write", "commit", "round 1", "round 4"])
    return replace(
        fault,
        action=action,
        target=rng.choice(["holder", "holder", "coordinator", "etcd leader", "another host"]),
        phase=phase,
        failpoint=rng.choice(PHASES[phase]),
        seconds=lease_seconds + rng.choice([1, 5, 15]),
    )


def against_a_rack(fault: Fault, lease_seconds: float) -> Fault:
    """Has a plain fault strike, at the same moment, the whole rack of the process that it caught."""
    if fault.action not in (*TARGETS, *PACED_ACTIONS):
        return fault
    rng = Random(f"{fault.seed} rack")
    return replace(
        fault, action=rng.choice(RACK_ACTIONS), target="rack", seconds=lease_seconds + rng.randint(1, 5)
    )


def lost_rack(seed: int) -> Fault:
    rng = Random(f"{seed} rack")
    phase = rng.choice(["ingest", "result write", "commit", "any stage", "any stage"])
    points = [point for point in PHASES.get(phase, STAGE_POINTS) if point not in SLOW_PARTS]
    return Fault(LOST_RACK, "rack", phase, rng.choice(points), 0, 0, rng.getrandbits(32))


def notices_and_scouts(seed: int, lease_seconds: float) -> list[Fault]:
    """Two notices at any stage, two blows to a scout, its owner or the coordinator, and one to their files."""
    rng = Random(f"{seed} scouts")
    # A region that has segments has no `home`.
    stages = [point for point in STAGE_POINTS if point not in (*SLOW_PARTS, *around("home"))]
    teams = ["holder", "holder", "owner", "coordinator"]
    kinds = [
        ("notice", ["holder", "coordinator", "ray head", "rack", "everything"], "any stage", stages),
        ("preemption", ["holder", "holder", "coordinator", "another host"], "any stage", stages),
        (rng.choice(SCOUT_ACTIONS), teams, "scouting", SCOUTING),
        (rng.choice(SCOUT_ACTIONS), teams, "scouting", SCOUTING),
        (SPOILED_HELP, ["everything"], "scouting", SCOUTING[1::2]),
    ]
    return [
        Fault(
            action,
            rng.choice(targets),
            phase,
            rng.choice(points),
            seconds=lease_seconds * (action in ("pause host", "partition")) + rng.randint(1, 3),
            gap=round(rng.uniform(0, 2), 1),
            seed=rng.getrandbits(32),
        )
        for action, targets, phase, points in rng.sample(kinds, len(kinds))
    ]


def amid_thefts(fault: Fault) -> Fault:
    """Moves the faults of the first rounds, and half of those aimed at files, to where parts are shared."""
    rng = Random(f"{fault.seed} thefts")
    is_early = fault.phase in ("round 0", "round 1", "round 2")
    if fault.failpoint and (is_early or (fault.phase in ("ingest", "result write") and rng.random() < 0.5)):
        return replace(fault, phase="thefts", failpoint=rng.choice(AMID_THEFTS))
    return fault


def closing_fault(seed: int) -> Fault:
    """Drawn apart from the others, so that it changes none of them."""
    rng = Random(f"{seed} closing")
    (action,) = rng.choices(list(CLOSING), weights=[3, 1])
    return Fault(
        action,
        "holder" if is_segmented(seed) else "",
        *CLOSING[action],
        seconds=0,
        gap=0,
        seed=rng.getrandbits(32),
    )


def aimed_at_a_relay(fault: Fault, lease_seconds: float) -> Fault:
    """Strikes a store in the middle of a read, or a node of a host that a task is about to read from."""
    rng = Random(f"{fault.seed} relay")
    action = rng.choice(RELAY_ACTIONS)
    midway = action == "stall" or rng.random() < 0.5
    return replace(
        fault,
        action=action,
        target="holder" if midway else "another host",
        phase="exchange",
        failpoint="store.read" if midway else rng.choice(READERS),
        seconds=round(rng.uniform(0.5, 3) + lease_seconds * rng.choice([0, 1]), 1),
    )
