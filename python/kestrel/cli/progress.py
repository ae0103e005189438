"""What a person sees of a running job. Progress goes to stderr, so that stdout can be piped."""

import shutil
import sys
import threading
import time

from kestrel.core.units import format_bytes, format_count

ROUND_NAMES = ("plan", "home", "support", "answers", "finish")
BAR_WIDTH = 24
REDRAW_SECONDS = 0.1
LOG_SECONDS = 10


class Progress:
    """A line for each round: a moving bar on a terminal, and plain lines elsewhere. Use it in a `with`."""

    def __init__(self, quiet: bool = False):
        self._quiet = quiet
        self._is_terminal = sys.stderr.isatty()
        self._round, self._round_started, self._share, self._detail = None, 0.0, 0.0, ""
        #: The number of tasks in the stage, and the share that is done of each that has said so.
        self._tasks, self._task_shares = 1, {}
        self._lock, self._ended = threading.RLock(), threading.Event()
        # One task can take minutes, so the display has a clock of its own.
        self._clock = threading.Thread(target=self._tick, daemon=True)

    def __enter__(self):
        self._clock.start()
        return self

    def __exit__(self, error_type, *_):
        self._ended.set()
        self._clock.join()
        if error_type is None:
            self._end_round()
        else:
            self._clear()

    def update(self, round_number: int, share: float, detail: str = "") -> None:
        """`share` is how much of the work that `detail` describes is done, from 0 to 1."""
        with self._lock:
            if round_number != self._round:
                self._end_round()
                self._round, self._round_started = round_number, time.monotonic()
            self._share, self._detail = share, detail

    def count(self, round_number: int, stage: str, done: int, tasks: int) -> None:
        """Shows that `done` of a stage's tasks have ended. A stage begins with none."""
        with self._lock:
            self._tasks, self._task_shares = max(tasks, 1), self._task_shares if done else {}
            share = max(done, sum(self._task_shares.values())) / self._tasks
            self.update(round_number, share, f"{stage} {done}/{tasks}")

    def advance(self, task: int, share: float) -> None:
        """Moves the bar within one task of the stage that was last counted."""
        with self._lock:
            self._task_shares[task] = share
            self._share = max(self._share, sum(self._task_shares.values()) / self._tasks)

    def _tick(self) -> None:
        while not self._quiet and not self._ended.wait(REDRAW_SECONDS if self._is_terminal else LOG_SECONDS):
            with self._lock:
                if self._round is not None:
                    self._draw()

    def _draw(self) -> None:
        if self._is_terminal:
            bar = ("#" * int(self._share * BAR_WIDTH)).ljust(BAR_WIDTH, "-")
            line = f"{self._title()} [{bar}] {self._detail}"[: shutil.get_terminal_size().columns - 1]
            print(f"\r{line}\x1b[K", end="", file=sys.stderr, flush=True)
        else:
            self._say(f"{self._title()} {self._share:4.0%} {self._detail}")

    def planned(self, plan: dict) -> None:
        """Shows what the plan forecasts, and its advice and warning if it has them."""
        chosen = plan["chosen"]
        regions, seconds = format_count(chosen["regions"], "region"), max(1, chosen["seconds"])
        division = f"{regions}, replication about {chosen['replication']:.2f}, " * (chosen["regions"] > 1)
        self.note(f"plan: {division}roughly {seconds:,.0f} s")
        if advice := plan.get("advice"):
            self.note(advice)
        if plan["warning"]:
            self.warn(plan["warning"])

    def note(self, text: str) -> None:
        """Shows a line that stays, unless the user asked for quiet."""
        if not self._quiet:
            self._say(text)

    def warn(self, text: str) -> None:
        """Shown even when quiet."""
        self._say(f"kestrel: warning: {text}")

    def _say(self, text: str) -> None:
        with self._lock:
            self._clear()
            print(text, file=sys.stderr, flush=True)

    def _clear(self) -> None:
        if self._is_terminal:
            print("\r\x1b[K", end="", file=sys.stderr, flush=True)

    def _title(self) -> str:
        return f"round {self._round} {ROUND_NAMES[self._round]:<7} {time.monotonic() - self._round_started:6.1f} s"

    def _end_round(self) -> None:
        if self._round is not None:
            self.note(f"{self._title()} done")


class PassProgress(Progress):
    """The same display for the passes of a verification, which leave no line when they end."""

    def show(self, title: str, done: int, pieces: int) -> None:
        """Shows that `done` of a pass's pieces have been checked."""
        self.update(0, done / max(pieces, 1), f"{title} {done}/{pieces}")

    def _title(self) -> str:
        return f"verify {time.monotonic() - self._round_started:6.1f} s"

    def _end_round(self) -> None:
        self._clear()


def summary(report: dict) -> str:
    """The few lines that end a job, from its `_report.json`."""
    redone = f", {format_count(report['tasks_redone'], 'task')} redone" if report["tasks_redone"] else ""
    earlier = report.get("cpu_seconds_resumed")
    resumed = f" after {earlier:.2f} in earlier runs" if earlier else ""
    cosine = ", cosine" if report.get("metric") == "cosine" else ""
    lines = {
        "points": f"{report['points']:,} of dimension {report['dim']}, k = {report['k']}{cosine}",
        **({"queries": f"{report['queries']:,}"} if "queries" in report else {}),
        "time": f"{report['seconds']:.2f} s, {report['cpu_seconds']:.2f} CPU s{resumed}{redone}",
        "replication": f"{report['replication']:.2f} over {format_count(report['regions'], 'region')}"
        f" (forecast {report['forecast_replication']:.2f})",
        "stored": format_bytes(report["result_bytes"]),
        "digest": report["digest"],
    }
    if report["regions"] == 1 and not report["network_bytes"]:
        del lines["replication"]  # Nothing was divided or sent.
    return "\n".join(f"  {name:<12} {text}" for name, text in lines.items())


def describe_wait(wait: dict) -> str:
    """What a job waits for: "match of 7 regions (12, 3, 40, 5, 9, ...) on node4 node7 node1 node2 node8"."""
    words, count = f"{wait['stage']}{' again' * wait['is_recovery']}", wait["region_count"]
    if count:
        numbers = ", ".join(map(str, wait["regions"]))
        is_cut = count > len(wait["regions"])
        words += (
            f" of {count:,} regions ({numbers}, ...)"
            if is_cut
            else f" of region{'s' * (count > 1)} {numbers}"
        )
    return f"{words} on {' '.join(wait['nodes'])}" if wait["nodes"] else words


def describe_overrun(expected: float) -> str:
    """For a job that cannot stay under its limit on replication."""
    return f"replication will end near {expected:.2f}, over the limit; the job now copies only a little more to save time"


def describe_loss(lost: list[str], state: dict) -> str:
    """What it costs a job to have lost these hosts or nodes, by the first state that it publishes afterwards."""
    never_run = sum(tasks - done for done, tasks in state["rounds"].values())
    costs = [
        f"{format_count(max(0, state['history']['tasks_left'] - never_run), 'finished task')} to run again"
    ]
    if state["seconds_left"] is not None:
        costs += [
            f"about {state['seconds_left']:.0f} s left",
            f"replication near {state['expected_replication']:.2f}",
        ]
    return f"lost {', '.join(lost)}; the job goes on, with {', '.join(costs)}"


class JobDisplay:
    """Shows the states that a schedule reports of its job."""

    def __init__(self, progress) -> None:
        self._progress = progress
        self._has_plan = False
        self._has_overrun = False
        self._ahead = None
        self._lost: list[str] = []
        self._left: list[str] = []

    def show_plan(self, plan: dict | None) -> None:
        """Shows the plan the first time that there is one."""
        if plan and not self._has_plan:
            self._has_plan = True
            self._progress.planned(plan)

    def show(self, state: dict) -> None:
        """Shows how far the job has come, given its latest published state."""
        self.show_plan(state["plan"])
        known, self._lost = self._lost, state.get("lost", [])
        if lost := [name for name in self._lost if name not in known]:
            self._progress.note(describe_loss(lost, state))
        known, self._left = self._left, state.get("left", [])
        if left := [name for name in self._left if name not in known]:
            self._progress.note(f"{', '.join(left)} handed over and left")
        done, tasks = state["rounds"][str(state["round"])]
        parts = [f"{done}/{tasks} tasks"]
        if state["seconds_left"] is not None:
            parts += [f"about {state['seconds_left']:.0f} s left", f"replication {state['replication']:.2f}"]
        if state["is_limit_out_of_reach"] and not self._has_overrun:
            self._has_overrun = True
            self._progress.warn(describe_overrun(state["expected_replication"]))
        if state["waiting_for"] and not state["stalled"]:
            parts.append(f"waiting for {describe_wait(state['waiting_for'])}")
        if state["slowest_nodes"]:
            parts.append(f"slow: {' '.join(state['slowest_nodes'])}")
        if state["stalled"]:
            parts.append(f"waiting: {state['stalled']}")
        self._progress.update(state["round"], done / max(tasks, 1), ", ".join(parts))

    def wait_behind(self, ahead: str) -> None:
        """Says which job this one is queued behind, once for each such job."""
        if ahead != self._ahead:
            self._ahead = ahead
            self._progress.note(f"queued behind job {ahead}")
