"""The audit's own clients.

socket     Reads the JSON lines of every daemon.
watch      Reads what `canopy watch` prints, for some.
nmea       Reads NMEA over TCP, from the daemons that serve it.
deaf       Reads no JSON line until the run has ended.
deaf_nmea  The same for NMEA.

Hand-started daemons send their NMEA to gpsd, by UDP. There `nmea` overhears it, and there is also:

gpsd       Reads the reports of each device's gpsd.
"""
import contextlib
import re
import select
import selectors
import socket
import struct
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

from .processes import Daemon
from .records import Json

WATCH_EVERY = 20  # devices
LEAST_WATCHERS = 3
DEAF_EVERY = 7
CONNECT_S = 0.02
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
GPSD = "127.0.0.1:2947"  # in a device's own network namespace
IP_AND_UDP_HEADERS = 28


@dataclass
class Client:
    kind: str
    daemon: Daemon
    stream: socket.socket | None = None
    # Monotonic nanoseconds, what was read, and how long it may have waited for a held-up audit.
    chunks: list[tuple[int, bytes, int]] = field(default_factory=list)
    dropped: bool = False

    def to_json(self, start_ns: int) -> Json:
        lines, rest = [], b""
        held_s: list[float] = []
        for read_ns, chunk, held_ns in self.chunks:
            *whole, rest = (rest + chunk).split(b"\n")
            lines += [((read_ns - start_ns) * 1e-9, line.decode()) for line in whole]
            held_s += [held_ns * 1e-9] * len(whole)
        return {"kind": self.kind, "device": self.daemon.device, "dropped": self.dropped, "lines": lines,
                "held_s": held_s}


def connect(endpoint: str) -> socket.socket | None:
    stream = socket.socket(socket.AF_UNIX)
    stream.setblocking(False)
    if stream.connect_ex(re.sub("^@", "\0", endpoint)) == 0:
        return stream
    stream.close()
    return None


def connect_tcp(endpoint: str) -> socket.socket | None:
    address, _, port = endpoint.partition(":")
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    stream.settimeout(CONNECT_S)
    if stream.connect_ex((address, int(port))) == 0:
        stream.setblocking(False)
        return stream
    stream.close()
    return None


def receive(stream: socket.socket) -> tuple[int, bytes]:
    """When it came, by the kernel's stamp if there is one, and what: nothing at the stream's end."""
    with contextlib.suppress(ConnectionError, BlockingIOError):
        chunk, stamps, _, _ = stream.recvmsg(1 << 16, socket.CMSG_SPACE(TIMESPEC.size))
        now_ns = time.monotonic_ns()
        for _, _, stamp in stamps:
            seconds, nanoseconds = TIMESPEC.unpack(stamp)
            now_ns -= time.time_ns() - (seconds * 10**9 + nanoseconds)
        return now_ns, chunk[IP_AND_UDP_HEADERS if stream.type == socket.SOCK_RAW else 0:]
    return 0, b""


class Witness:
    def __init__(self, canopy: Path) -> None:
        self.canopy = canopy
        self.selector = selectors.DefaultSelector()
        self.clients: list[Client] = []
        self.waiting: list[Client] = []
        self.watchers: dict[str, subprocess.Popen[bytes]] = {}
        self.empty_ns = time.monotonic_ns()  # whatever is unread came after this

    def follow(self, daemon: Daemon) -> None:
        self.waiting.append(Client("socket", daemon))
        if int(daemon.device) % DEAF_EVERY == 0:
            self.waiting.append(Client("deaf", daemon))
        if daemon.nmea and daemon.nmea.startswith("udp://"):
            with contextlib.suppress(ProcessLookupError):
                self.join_gpsd(daemon)
        elif daemon.nmea:
            self.waiting += [Client("nmea", daemon), Client("deaf_nmea", daemon)]
        is_drawn = int(daemon.device) % WATCH_EVERY == 0 or len(self.watchers) < LEAST_WATCHERS
        if is_drawn and daemon.device not in self.watchers:
            self.watch(daemon)

    def join_gpsd(self, daemon: Daemon) -> None:
        """Both clients outlive the daemon, as gpsd does."""
        if any(client.kind == "gpsd" and client.daemon.device == daemon.device for client in self.clients):
            return
        with daemon.its_network():
            tap, gpsd = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP), connect_tcp(GPSD)
        if not gpsd:
            raise ValueError(f"the gpsd of device {daemon.device} does not answer")
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        tap.bind(("127.0.0.1", 0))
        tap.setblocking(False)
        while receive(tap)[1]:  # before it was bound, it got the peers' datagrams too
            pass
        gpsd.send(b'?WATCH={"enable":true,"json":true}\n')
        for client in Client("nmea", daemon, tap), Client("gpsd", daemon, gpsd):
            self.listen(client)

    def listen(self, client: Client) -> None:
        self.clients.append(client)
        if client.stream and not client.kind.startswith("deaf"):
            self.selector.register(client.stream, selectors.EVENT_READ, client)

    def watch(self, daemon: Daemon) -> None:
        # Unlike a pipe, this has the kernel stamp each write, so the audit's own delays do not count.
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        ours.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        with theirs:
            self.watchers[daemon.device] = subprocess.Popen([self.canopy, "watch", daemon.endpoint],
                                                            stdout=theirs.fileno(), stderr=subprocess.DEVNULL)
        self.listen(Client("watch", daemon, ours))

    def tend(self) -> None:
        """Connects to daemons that have opened their port, and notes which deaf clients were dropped."""
        for client in self.waiting:
            if client.daemon.alive():
                nmea = client.daemon.nmea if client.kind.endswith("nmea") else None
                client.stream = connect_tcp(nmea) if nmea else connect(client.daemon.endpoint)
            if client.stream:
                self.listen(client)
        self.waiting = [client for client in self.waiting if not client.stream and client.daemon.alive()]
        for client in self.clients:
            if client.kind == "deaf" and client.stream and not client.dropped:
                waiter = select.poll()
                waiter.register(client.stream, select.POLLRDHUP)
                client.dropped = bool(waiter.poll(0)) and client.daemon.alive()

    def read(self, timeout_s: float) -> None:
        """The kernel stamps no Unix stream, so a line is known only to have come since the turn before."""
        turn_ns = round(timeout_s * 1e9)
        began_ns = time.monotonic_ns()
        ready = self.selector.select(timeout_s)
        woke_ns = time.monotonic_ns()
        for key, _ in ready:
            read_ns, chunk = receive(key.data.stream)
            if chunk:
                key.data.chunks.append((read_ns, chunk, max(read_ns - self.empty_ns - turn_ns, 0)))
            else:
                self.selector.unregister(key.fileobj)
        self.empty_ns = min(woke_ns, began_ns + turn_ns)

    def close(self) -> None:
        for watcher in self.watchers.values():
            watcher.kill()
            watcher.wait()
        for client in self.clients:
            if client.stream:
                while client.kind.startswith("deaf") and (backlog := receive(client.stream))[1]:
                    client.chunks.append((*backlog, 0))
                client.stream.close()
        self.selector.close()
