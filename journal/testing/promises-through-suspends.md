# The core's promises at fb41720f

The tester `commuter`, a model that wrote none of the code, kept this record. The numbers 01 to 06 are its finds in `bugs/`.

Counts are of 25 runs of hand-started daemons (2 to 20 devices, 46,732 fixes). They include two runs of 46 minutes, four with two rooms and a transfer, and one on folders
of the day before. Most range by distances alone. "Virtual" is 174 audited runs of rooms, transfers and used folders on correlator signal (121,738 fixes), which are only leads.
Hand-started daemons hardly entered the duty cycle (19 grids among 20 devices), so one real audited `canopy run` covers it: 28 devices, 1,507 short windows, 1,675 fixes, nothing broken.

Suspends, slews and syncs are emulated by a preloaded library. No machine really slept.
The four cores were at times full, which probably caused the single `missed` lines that had no fault. Those are not counted as bugs.

| Promise | Verdict | Counts |
|---|---|---|
| B1, D12 | **Broken: 01, 04** | |
| B3, B5, D18 | Held | 116 of 116 devices had fixes after the calm, and 92 of 92 pooled again. No churn among hand-started daemons |
| B2, C18, D29 | Held | 44,858 spans of 5 s, at most 32% of 300 kbit/s, so the budget never bound. Virtual: 161,973 |
| B7, B8, C15 | Held | 316,694 named grids were in logs, and 212,654 peers' sums had been delivered. None twice, old or overlapping |
| B9, D21 | Held | 161,784 sent grids and 39,655 own sums were synced first |
| B10, C11, D22 | Held | 77,506 lines and 120,067 grids: none repeated. None of 79,788 grids came before its epoch |
| B11, C13, D20 | **Broken: 02** | Otherwise none of 46,732 fixes was late, nor any of 51,231 stated deadlines |
| C10 | **Broken: 04** | 5 fixes came before their instant, all under a fast slew |
| C12 | Order held; **`missed` came too early: 03, 04** | 1,038,935 client lines in order, most of them for hours left out. 24 timely fixes were dropped: after suspends, or read late under load |
| B12, C17, D5 | Held but for a known case | 1 of 5,331 pairs, across a restart |
| B13, C19, C32, D4 | Held | 46,732 fixes. Virtual: 121,391. No spoofing was tried |
| C24 | Held | No false claim in the virtual runs or the real audited one |
| C4, D28 | Held | 191 logs print exactly their intact grids. Four logs held 1,861 to 1,935 epochs after 46 minutes |
| C5, D46 | Held | 288 replays. Virtual: 9,322 |
| C14, D2 | Held in form | 30,774 lines without a fix, and `utc` in the long runs. The reasons under 01 and 04 are untrue |
| C16 | Code phase held; **Doppler broken: 06** | 46,732 fixes. Five more had Doppler 25 to 39 Hz off, at an abrupt ride |
| C26, D8 | Held in 24 of 26 twins | Two lacked 7 and 12 solo fixes while searching, probably the known slow start. C27 was not judged |
| D3, D88 | Held | 98.9% within `radius95_m`, 99.99% within `height95_m`; 46,066 velocities |
| D6 | Held | 437 epochs without signal |
| D10, D111 | Held for bounds and logged spans | The real run above |
| D17, D19 | Held in part | Fixes went on or came back under cuts, and slow, full and failing disks. No time limit was judged |
| D33 | **Broken: 05** | |
| Memory, descriptors, disk | Held | 12 daemons for 46 minutes: 5 to 12 MB anonymous, and under 0.25 MB of growth without faults; 20 to 33 descriptors, constant; folders level off under 1 MB |
| No daemon ends by itself | Held | 204 |
| All other ids | Not checked | Among them B4, B6, C20 to C23, C25, D9, D24 to D27, D34 to D36, and all optional equipment |

## Leads

- Virtual: one run of rooms has code phases about 80 m off. In another, where half the radios have timestamps, all Doppler shifts are 50 to 80 Hz off, 20 s after the last event.
- Virtual: 399 of 2,056 devices had few fixes at the end. Many see under half the sky or are faint, and none was compared with `--solo`.
- `relative_nav` is not told of a suspend. When a whole group slept for the same 20 s, a device that had been carried erred by 63 m, inside its bound.
- After a suspend, `OwnSignal` counts the sleep only once an own grid is durable, and the first fix often comes sooner. With a spoofer, a witnessed place may be stale. Read only.
- In the long run, two fixes' deadlines plus their doubt ended 1.4 ms before the true one. Not looked into.
- Not tried: 01 with bulletins, guests or anchors; suspends with true ranging timestamps, which in this rig run on through the sleep; a reboot.
