# A whole device in a shared library

## The problem

A model that tried Canopy as an app's author could not link it into a shared library: the link failed on `R_X86_64_TPOFF32`. There was no C interface, and the only example of embedding was solo, with no link, keys or log.

## Position-independent code

Debian's compiler makes PIE code, so I hoped that only the few `thread_local` variables stood in the way. They did not. PIE code also reaches a library's data directly, by copy relocations: 54 of 465 objects read `__libc_single_threaded` so, and 35 the vtable of `std::bad_alloc`.

| Option | Verdict |
|---|---|
| Mend single files | Impossible, since the standard library's headers make those references |
| Compile the tree twice | 35 more core-minutes in every build |
| `-fPIC` with hidden symbols, for the three layers of a device only | Chosen (ced55723). Hidden functions cannot be interposed, so calls stay direct and are inlined as before. The daemon's CPU before and after was not compared by itself |

## One host, with a supervisor

The library runs the daemon's `Host` on a thread. All that differs is a `Supervisor`, which gives orders and takes lines: signals for `canopyd`, a bell and a mailbox for an app. The options are the daemon's words too, so there is no second parser.

Four things in the daemon were not fit for another's process.

| In the daemon | In the library |
|---|---|
| A timer's signal cuts a line short at its deadline | There is no port. The mailbox checks the deadline as the app takes the output, with the client library's `Sequencer` |
| SIGURG ends a worker's blocking read | Only a worker that reads a file takes it. The others wait on their stop token |
| The NMEA port forks | It is refused |
| Static objects are destroyed at exit, while an app's device may still run | The linker wraps `__cxa_atexit`, so they never are |

I considered private pipes between the calls and the daemon's front end. That needs no change there, but a push could block, the read would need its signal, and each sample would be copied twice more. So samples are converted on the caller's thread, and dated by the call.

## A pause is a stop

| Option | For | Against |
|---|---|---|
| Freeze the loop | Keeps the tracker | The radio stops too, so the count of samples breaks and the time must be found again anyway. Threads, sockets and the folder's lock stay |
| Stop, and start again (chosen) | Holds nothing. It is the path that every test of a restart covers | It forgets the estimate |

Among twelve at 15 to 20 dB-Hz, the first fix after 3 s away took 3.6 to 5.8 s after a pause, 4.1 to 6.2 s after a kill, and 1.0 to 6.6 s after SIGSTOP, in six trials each. So freezing would have gained little.

## CPU

`bench/host/library/pilot.py` ran six Python apps beside six daemons, from an installation, and then exchanged their ids.

| Example | App | Daemon | Ratio |
|---|---|---|---|
| A new `bytes` of 64 KiB for each read | 29.4, 29.6 ms a second | 26.5, 26.4 | 1.11, 1.12 |
| One buffer of 128 KiB | 27.7 | 25.2 | 1.10 |
| And no `json.dumps` for a request | 27.6, 28.0 | 26.1, 26.0 | 1.06, 1.08 |

The device's thread takes 18 to 19 ms in both, with no page faults, so the daemon's `mallopt` is not missed. The last two steps are hardly more than the noise between runs. In the second row, the rest is Python's: 1.4 ms more for the samples, and 2.5 ms for its three other threads, against 1.4 ms saved by not polling for lines.

## Saying that a device is starting

A daemon wrote nothing until it knew the time. My first line for that was a `missed` with the epoch of the rough time, chosen so that it could not repeat an answered epoch while that time was within its limit.
Three tests of restarts with a stepped wall clock then failed, and rightly: the port promises never to name an epoch twice, whatever the wall clock says. With an empty disk nothing can tell which epochs were answered.

So the line has no epoch. That would break a released reader that indexes `epoch` on every line, so it goes only to readers that ask, as `canopy watch` and the library do. It also gained by this: it needs no samples, and carries the real reason.
