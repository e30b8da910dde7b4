# Faults of CPU that follow the counted costs

## The problem

`slow_cpu` multiplies counted costs. A test with a factor of 70 loaded its devices to 75% at 2a8cfd6a, and to 56% once the correlators were cheaper. Each gain makes every such test milder.

## Options

- *Multiply each factor by the gain.* The gains differ between searches, tracking and the answer, and the next one needs the same edit.
- *A key `load` for the event.* The world would have to know a device's costs.
- *Count the same crowd's work without the fault, and divide.* Chosen, in `scaled_cpu_test.cpp`. The tests with fixed factors stay.

## What each case catches

The shares are of seconds with a fix, on one seed, after the correlators became cheaper. The last column is of a device whose load shedder does nothing.

| Load | Factor before, and after | Share | Without shedding |
|---|---|---|---|
| 0.75, tracking | 69, 93 | 1.00 | 0.30 |
| 1.15, tracking | 106, 143 | 0.99 | 0.17 |
| 1.15, with liars | 106, 143 | 0.68 | 0.17 |
| 2, and 5 s after it ends | 185, 249 | 1.00 | 1.00 |
| 4, in a cold start | 93, 131 | 0.98 | 0.00 |

**A wrong guess:** that less counted work shows shedding. At a load of 1.15 a device keeps 57% of its work, but one that sheds nothing keeps only 68%, since it drops the windows that it is late for. The fixes are the evidence.

## Left

The limits hold for one seed. On another, the same load was half as large a factor again, and a crowd at 1.15 pooled in under half of its seconds.
The factors of the sweeps (5 to 300) and of the hunt (20 to 150) are still fixed, and so is the slowdown of 300 at which a device only announces itself.
