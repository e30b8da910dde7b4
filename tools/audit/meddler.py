"""Faults from outside the scenario, applied to the processes of the audit's own run.

kill           SIGKILL to a share of the daemons. The runner does not restart them.
stop           SIGSTOP to a share of the daemons, then SIGCONT.
stutter        A share of the daemons stop for 5 ms to 1.5 s, over and over, each by itself.
starve         Every daemon is confined to one core, and so is the runner unless `spare_world` is set.
stop_world     SIGSTOP to the runner: no samples, no datagrams and no recorder.
stop_watchers  SIGSTOP to each `canopy watch`.
twin           A second daemon is started on the folders of a share of the daemons.
rot            Bytes change in every file of each device that is down, and some files are cut short.
revoke         The operator of hand-started daemons revokes a share of them.
"""
import contextlib
import heapq
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator

from .processes import Daemon, Daemons, threads_of
from .records import Json
from .witness import Witness

Steps = Iterator[float]  # yields the seconds to wait before its next step


class Meddler:
    def __init__(self, faults: list[Json], seed: int, runner: "subprocess.Popen[bytes]", daemons: Daemons,
                 witness: Witness, now_s: Callable[[], float]) -> None:
        self.runner, self.daemons, self.witness, self.now_s = runner, daemons, witness, now_s
        self.random = random.Random(seed)
        self.applied: list[Json] = []
        self.revoked: list[Json] = []
        self.rotted: list[str] = []
        self.twins: list[tuple[Daemon, subprocess.Popen[bytes]]] = []
        self.agenda: list[tuple[float, int, Steps]] = []
        kinds = {"kill": self.kill, "stop": self.stop, "stutter": self.stutter, "starve": self.starve,
                 "stop_world": self.stop_world, "stop_watchers": self.stop_watchers, "twin": self.twin,
                 "rot": self.rot, "revoke": self.revoke}
        for fault in faults:
            self.plan(fault["at_s"], kinds[fault["kind"]](fault))

    def plan(self, at_s: float, steps: Steps) -> None:
        heapq.heappush(self.agenda, (at_s, id(steps), steps))

    def act(self) -> None:
        while self.agenda and self.agenda[0][0] <= self.now_s():
            steps = heapq.heappop(self.agenda)[2]
            if (wait_s := next(steps, None)) is not None:
                self.plan(self.now_s() + wait_s, steps)

    def draw(self, fault: Json) -> list[Daemon]:
        living = self.daemons.living()
        return self.random.sample(living, round(fault["share"] * len(living)))

    def send(self, drawn: list[Daemon], number: int, kind: str, for_s: float) -> None:
        for daemon in drawn:
            daemon.signal(number)
        devices = [daemon.device for daemon in drawn]
        self.applied.append({"kind": kind, "at_s": self.now_s(), "for_s": for_s, "devices": devices})

    def kill(self, fault: Json) -> Steps:
        self.send(self.draw(fault), signal.SIGKILL, "kill", 86400)
        yield 0

    def stop(self, fault: Json) -> Steps:
        drawn = self.draw(fault)
        self.send(drawn, signal.SIGSTOP, "stop", fault["for_s"])
        yield fault["for_s"]
        for daemon in drawn:
            daemon.signal(signal.SIGCONT)

    def stutter(self, fault: Json) -> Steps:
        for daemon in self.draw(fault):
            self.plan(self.now_s(), self.stutter_one(daemon, self.now_s() + fault["for_s"]))
        yield 0

    def stutter_one(self, daemon: Daemon, until_s: float) -> Steps:
        while self.now_s() < until_s - 2.5:
            yield self.random.random()
            daemon.signal(signal.SIGSTOP)
            yield 0.005 * 300 ** self.random.random()
            daemon.signal(signal.SIGCONT)

    def confine(self, cores: set[int], fault: Json) -> None:
        # The runner first, since new daemons inherit its cores.
        if not fault.get("spare_world"):
            self.confine_process(self.runner.pid, cores)
        for daemon in self.daemons.discover():
            self.witness.follow(daemon)
        for daemon in self.daemons.living():
            self.confine_process(daemon.pid, cores)

    @staticmethod
    def confine_process(pid: int, cores: set[int]) -> None:
        for thread in threads_of(pid):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, cores)

    def starve(self, fault: Json) -> Steps:
        cores = os.sched_getaffinity(0)
        self.confine({max(cores)}, fault)
        yield fault["for_s"]
        self.confine(cores, fault)

    def stop_world(self, fault: Json) -> Steps:
        return self.stop_children([self.runner], fault["for_s"])

    def stop_watchers(self, fault: Json) -> Steps:
        yield from self.stop_children(list(self.witness.watchers.values()), fault["for_s"])

    @staticmethod
    def stop_children(children: "list[subprocess.Popen[bytes]]", for_s: float) -> Steps:
        for child in children:
            child.send_signal(signal.SIGSTOP)
        yield for_s
        for child in children:
            child.send_signal(signal.SIGCONT)

    def twin(self, fault: Json) -> Steps:
        for daemon in self.draw(fault):
            words = [word + "-twin" if word == daemon.endpoint else word for word in daemon.words]
            if daemon.nmea:  # a port in use would refuse the twin before the folder could
                del words[words.index("--nmea"):]
            self.twins.append((daemon, subprocess.Popen(words, stderr=subprocess.DEVNULL)))
        yield 0

    def rot(self, _: Json) -> Steps:
        in_use = {daemon.data for daemon in self.daemons.living()}
        for folder in sorted({daemon.data for daemon in self.daemons.known.values()} - in_use):
            if not folder.is_dir():
                continue
            archive = folder.parents[1] / "archive" / folder.name
            last = max((int(copy.name) for copy in archive.glob("*")), default=-1)
            shutil.copytree(folder, archive / str(last + 1))
            self.rotted.append(folder.name)
            for file in sorted(folder.iterdir()):
                content = bytearray(file.read_bytes())
                used = len(content.rstrip(b"\0"))
                for at in self.random.sample(range(used), min(used, 1 + used // 200)):
                    content[at] ^= self.random.randrange(1, 256)
                file.write_bytes(content[:self.random.choice([used // 2, len(content), len(content)])])
            yield 0

    def revoke(self, fault: Json) -> Steps:
        drawn = self.draw(fault)
        keys = os.path.dirname(drawn[0].words[drawn[0].words.index("--members") + 1])
        devices = [daemon.device for daemon in drawn]
        command = subprocess.Popen([self.witness.canopy, "keys", "revoke", keys, *devices],
                                   stdout=subprocess.DEVNULL)
        while command.poll() is None:
            yield 0.02
        self.revoked.append({"at_s": self.now_s(), "devices": devices})

    def end_twins(self) -> list[Json]:
        for _, twin in self.twins:
            twin.kill()
        return [{"device": daemon.device, "exit_code": twin.wait()} for daemon, twin in self.twins]
