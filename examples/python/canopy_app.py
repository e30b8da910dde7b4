#!/usr/bin/env python3
"""A whole device inside a Python program, through ctypes. It prints each output as a line of JSON.

    rtl_sdr -f 1575420000 -s 2048000 - | canopy_app.py --id 1 --key 1.key --data live --format cu8 ...

It takes canopyd's options. Named pipes stand in for what an app gets from its platform: --samples (by default
standard input), --sensors and --ranging-requests, each as for canopyd.
SIGUSR1 pauses it, and SIGUSR2 resumes it.
"""
import argparse
import ctypes
import os
import signal
import sys
import threading
from ctypes import POINTER, byref, c_char_p, c_double, c_int, c_int32, c_int64, c_size_t, c_uint32, c_void_p
from typing import Any


class Output(ctypes.Structure):
    """The fields of canopy_output."""

    _fields_ = [("epoch", c_int64), ("due_ns", c_int64), ("status", c_int32), ("peers", c_int32),
                ("numbers", c_double * 12), ("reason_code", c_char_p), ("json", c_char_p)]


class Request(ctypes.Structure):
    _fields_ = [("token", c_int64), ("at_ns", c_int64), ("peer", c_uint32)]


lib = ctypes.CDLL("libcanopy.so.1")
lib.canopy_error.restype = c_char_p


def call(function: Any, *arguments: Any) -> bool:
    """False if the call had nothing to do or to give."""
    result: int = function(*arguments)
    if result < 0:
        raise RuntimeError(lib.canopy_error().decode(errors="replace"))
    return result == 0


class Device:
    """Any thread may call these, and ctypes lets other threads run meanwhile."""

    def __init__(self, options: list[str]) -> None:
        self.handle = c_void_p()
        words = (c_char_p * len(options))(*map(os.fsencode, options))
        call(lib.canopy_open, words, c_size_t(len(options)), byref(self.handle))

    def pause(self) -> None:
        call(lib.canopy_pause, self.handle)

    def resume(self) -> None:
        call(lib.canopy_resume, self.handle)

    def push_samples(self, samples: "bytes | ctypes.Array[ctypes.c_char]") -> None:
        call(lib.canopy_push_samples, self.handle, samples, c_size_t(len(samples)))

    def push_reading(self, line: bytes, at_ns: int = 0) -> None:
        call(lib.canopy_push_reading, self.handle, c_int64(at_ns), line)

    def next_request(self, timeout_ms: int = -1) -> Request | None:
        request = Request()
        has_one = call(lib.canopy_next_request, self.handle, c_int(timeout_ms), byref(request))
        return request if has_one else None

    def next_output(self, timeout_ms: int = -1) -> str | None:
        output = POINTER(Output)()
        has_one = call(lib.canopy_next_output, self.handle, c_int(timeout_ms), byref(output))
        return str(output.contents.json.decode()) if has_one else None


def pump_samples(device: Device, path: str) -> None:
    # Whole reads keep the pieces to whole samples, so a pause never splits I from Q.
    samples = ctypes.create_string_buffer(1 << 17)
    with open(0 if path == "-" else path, "rb") as radio:
        while radio.readinto(samples) == len(samples):
            device.push_samples(samples)


def pump_readings(device: Device, path: str) -> None:
    for line in open(os.open(path, os.O_RDWR), "rb"):
        try:
            device.push_reading(line)
        except RuntimeError as error:
            print(f"skipped a reading: {error}", file=sys.stderr)


def pump_requests(device: Device, path: str) -> None:
    pipe = os.open(path, os.O_RDWR)
    while request := device.next_request():
        os.write(pipe, b'{"peer":%d,"token":"%d"}\n' % (request.peer, request.token))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--samples")
    parser.add_argument("--sensors")
    parser.add_argument("--ranging-requests")
    pipes, options = parser.parse_known_args()
    device = Device(options)
    signal.signal(signal.SIGUSR1, lambda *_: device.pause())
    signal.signal(signal.SIGUSR2, lambda *_: device.resume())
    samples = pipes.samples or (None if "--guest" in options else "-")
    inputs = (pump_samples, samples), (pump_readings, pipes.sensors), (pump_requests, pipes.ranging_requests)
    pumps = [threading.Thread(target=pump, args=(device, path), daemon=True) for pump, path in inputs if path]
    for thread in pumps:
        thread.start()
    while all(thread.is_alive() for thread in pumps):
        if line := device.next_output(250):
            print(line, flush=True)


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as failure:
        sys.exit(f"canopy_app: {failure}")
