"""Tells from a log's files which process wrote each grid. docs/formats.md gives the bytes."""
import struct
import zlib
from pathlib import Path

SEGMENT_BYTES = 32768 - 20  # a copy of the header and the mirrors follow
HEAD = struct.Struct("<4sI")
CHECKSUM = struct.Struct("<I")
GRID_ID = struct.Struct("<qc")


def frames_of(segment: Path) -> list[bytes]:
    """Its frames, up to the zeros or to a torn write."""
    data, frames, at = segment.read_bytes(), [], 0
    while at + HEAD.size <= len(data):
        end = at + HEAD.size + HEAD.unpack_from(data, at)[1]
        if data[end:end + CHECKSUM.size] != CHECKSUM.pack(zlib.crc32(data[at:end])):
            break
        frames.append(data[at:end + CHECKSUM.size])
        at = end + CHECKSUM.size
    return frames


def grids_of(device: str, frames: list[bytes]) -> list[str]:
    ids = (GRID_ID.unpack_from(frame, HEAD.size) for frame in frames if frame.startswith(b"GRD3"))
    return [f"{device}/{epoch}/{part.decode()}" for epoch, part in ids]


def read_segments(device: str, copies: list[Path]) -> dict[str, str]:
    """For each grid's id, the id of the first grid in its segment."""
    segments = (grids_of(device, frames_of(path)) for copy in copies for path in copy.glob("grids-*.log"))
    return {name: names[0] for names in segments for name in names}


def read_writers(device: str, copies: list[Path]) -> dict[str, str]:
    """For each grid's id, the id of the first grid that the same process logged.

    Each start opens a new segment. A running process opens one when its next frame does not fit, or after a
    failed write, which counts as a start here.
    """
    writers: dict[str, str] = {}
    for copy in copies:
        first, room = "", SEGMENT_BYTES
        for frames in map(frames_of, sorted(copy.glob("grids-*.log"))):
            if len(frames) < 2 or len(frames[1]) <= room:
                first = ""
            room = SEGMENT_BYTES - sum(map(len, frames))
            for name in grids_of(device, frames):
                first = first or name
                writers[name] = first
    return writers
