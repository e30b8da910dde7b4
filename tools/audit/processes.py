"""Finds the daemons of one run, and signals them through handles that no other process can inherit."""
import contextlib
import ctypes
import ipaddress
import os
import select
import shlex
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

SHELL = "/bin/sh"
NMEA_EVERY = 5  # devices
FIRST_NMEA_PORT = 20000
CLONE_NEWNET = 0x40000000


def with_nmea(canopy: Path, folder: Path) -> Path:
    """A copy of the runner in `folder`, whose daemons are the real ones. Some also serve NMEA over TCP.

    Ids may take all 32 bits, so a device's port follows from its first line in a file of the ids that came.
    """
    programs = canopy.resolve().parent
    (folder / "bin").mkdir()
    (folder / "lib").symlink_to(programs.parent / "lib")
    address = ipaddress.IPv4Address("127.64.0.0") + os.getpid()  # so that audits can run side by side
    daemon, ids = (shlex.quote(str(path)) for path in (programs / "canopyd", folder / "ids"))
    (folder / "bin" / "canopyd").write_text(f"""#!{SHELL}
for word; do [ "$last" = --id ] && id=$word; last=$word; done
if [ $((id % {NMEA_EVERY})) = 0 ]; then
  echo $id >>{ids}
  port={FIRST_NMEA_PORT}
  while read -r other && [ $other != $id ]; do port=$((port + 1)); done <{ids}
  set -- "$@" --nmea {address}:$port
fi
exec {daemon} "$@"
""")
    (folder / "bin" / "canopyd").chmod(0o755)
    return Path(shutil.copy(canopy, folder / "bin"))


class Daemon:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        self.device, self.endpoint = (self.words[self.words.index(name) + 1] for name in ("--id", "--listen"))
        if self.words[0] == SHELL or "--all-clear" in self.words:
            raise ValueError("not yet a daemon, or no rider's")
        self.nmea = self.words[self.words.index("--nmea") + 1] if "--nmea" in self.words else None
        self.data = Path(self.words[self.words.index("--data") + 1])
        self.handle = os.pidfd_open(pid)

    def alive(self) -> bool:
        waiter = select.poll()
        waiter.register(self.handle, select.POLLIN)
        return not waiter.poll(0)

    @contextlib.contextmanager
    def its_network(self) -> Iterator[None]:
        """A socket that is made meanwhile belongs to the daemon's network namespace."""
        def enter(handle: int) -> None:
            if ctypes.CDLL(None, use_errno=True).setns(handle, CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot enter a network namespace")

        with open("/proc/thread-self/ns/net", "rb") as own:
            enter(self.handle)
            try:
                yield
            finally:
                enter(own.fileno())

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handle, number)


def threads_of(pid: int) -> list[int]:
    try:
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


class Daemons:
    """The children of the runner that the audit started."""

    def __init__(self, runner_pid: int) -> None:
        self.runner_pid = runner_pid
        self.known: dict[int, Daemon] = {}

    def discover(self) -> list[Daemon]:
        """Returns those that are new."""
        found = []
        for thread in threads_of(self.runner_pid):
            with contextlib.suppress(OSError):
                children = Path(f"/proc/{self.runner_pid}/task/{thread}/children").read_text().split()
                for pid in set(map(int, children)) - self.known.keys():
                    # A child has no such options before its exec, or after its end.
                    with contextlib.suppress(OSError, ValueError):
                        self.known[pid] = Daemon(pid)
                        found.append(self.known[pid])
        return found

    def living(self) -> list[Daemon]:
        return sorted(filter(Daemon.alive, self.known.values()), key=lambda daemon: int(daemon.device))

    def close(self) -> None:
        for daemon in self.known.values():
            os.close(daemon.handle)
