#!/usr/bin/env python3
"""play_live.py FILE START_UNIX_S BYTES_PER_S stands in for a radio, and writes each sample at its time."""
import itertools
import signal
import sys
import time

BUFFERS_PER_S = 32


def main() -> None:
    start_s, size = float(sys.argv[2]), int(sys.argv[3]) // BUFFERS_PER_S
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    with open(sys.argv[1], "rb") as source:
        for index in itertools.count(max(int((time.time() - start_s) * BUFFERS_PER_S), 0)):
            source.seek(index * size)
            if not (samples := source.read(size)):
                return
            time.sleep(max(start_s + (index + 1) / BUFFERS_PER_S - time.time(), 0))
            sys.stdout.buffer.write(samples)
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()
