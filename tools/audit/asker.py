"""Runs `canopy status` on each device's folder in turn, whether or not its daemon is up."""
import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from .processes import Daemons
from .records import Json

GAP_S = 0.08  # between two questions


class Asker:
    def __init__(self, canopy: Path, now_s: Callable[[], float]) -> None:
        self.canopy, self.now_s = canopy, now_s
        self.answers: list[Json] = []
        self.open: dict[subprocess.Popen[bytes], Json] = {}
        self.round: list[Path] = []
        self.next_s = 0.0

    def turn(self, daemons: Daemons) -> None:
        for command in [command for command in self.open if command.poll() is not None]:
            status = json.loads(command.communicate()[0] or "{}")
            self.answers.append(self.open.pop(command) | {"answered_s": self.now_s(), "status": status,
                                                          "exit_code": command.returncode})
        self.round = self.round or sorted({daemon.data for daemon in daemons.known.values()})
        if self.round and self.now_s() >= self.next_s:
            folder, asked_s = self.round.pop(), self.now_s()
            self.next_s = asked_s + GAP_S
            command = subprocess.Popen([self.canopy, "status", "--json", folder], stdout=subprocess.PIPE,
                                       stderr=subprocess.DEVNULL)
            self.open[command] = {"device": folder.name, "asked_s": asked_s}

    def close(self) -> None:
        for command in self.open:
            command.kill()
            command.communicate()
