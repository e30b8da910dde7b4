# Why devices per core varied fourfold

One station alone on an idle machine of 32 cores gave 26 devices a core, and loaded machines gave over 100.

The runner started a signal thread for each core, and each looked at the queue every 10 ms. That is 3,200 wakes a second however few
the devices are, and a wake from idle is dear in a virtual machine. In a profile of 60 devices with GPS alone, the signal threads had
258 samples in the kernel and 685 in the generator, even on a busy machine.

| Option | Result |
|---|---|
| One thread for each 24 devices | Dropped before a race. Strong signals at 25 Msps need a core for every few devices. |
| One thread watches the queue, and wakes others when it is 30 ms behind | Chosen. The kernel's samples fell from 258 to 16. |

Forty devices with GPS alone then ran for 16 s on an idle machine of 32 cores, three times each. The world served 81 to 84 devices a core
in 0.1 and 231 to 316 afterwards, part of which is the cheaper generator. In all it was 40 to 43, and 49 to 64. The figure of 26 did not recur.

The threads are not the whole cause. The same `canopyd` of 0.1 served 79 to 88 devices a core there, and 141 to 149 on a fully loaded machine,
in longer runs of 60 devices. A short run counts more of the cold start. I suspect too that a process which wakes on an idle virtual core
finds its caches cold, but did not measure that.

## Memory in virtual time

Each device kept 128 ms of samples, 1 MB at 4.096 Msps. Frames are a function of the seed, so a thread's devices now share one ring, and a
frame that two steps need is made twice. I expected a sixth more CPU. For 30 devices it took 12.9 s against 13.2 s, as the ring stays in
the cache, and 96 MB against 127 MB. The outputs were the same to the byte.

What is left for each device is GPS's narrowed frames (0.5 MB), the window's blocks (0.3 MB), the pilots' codes (0.25 MB), the searches
(0.35 MB) and the neighbourhood (0.15 MB).
