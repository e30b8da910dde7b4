# Changed tests, from eae28779 on

The reviewer is a model that wrote none of the changes. It read each altered line of the tests, the checker, the world and the simulated link, up to 2eedb7df. It built nothing and ran no test.
It did not review new test files, the scripts in `bench/`, the division into districts, or enrolment.

## Weaker

**`TheUsefulSpanStaysFull…` (`shared_core_test.cpp`) is stricter within a core's capacity, and weaker past it.** It now counts only the answers that begin late enough to be good.

| Least number of answers in 100 s | Before, timely | Now, timely and useful |
|---|---|---|
| 30 devices | 2,550 | 2,850 |
| 45 devices | 3,825 | 2,945 |
| Each of those 45, if the total is at its floor | 51 | 39 |

The lower floor follows [a change of policy](../system/a-queue-of-answers.md), which gives more good fixes and fewer fixes in all. So it is an eased limit with a measured reason, and no equal replacement.
The device also lost its limit of two rests in a row, and this test sets none.

Two older changes, since 2a8cfd6a, had not been reviewed:

| File | What is weaker | What still guards it |
|---|---|---|
| `partners_test.cpp` | A newcomer's median bound was under 45 m on one seed. It is now at most 59 m on the mean of eight, and 131 m on each | 45 m is an expected failure and a known issue. The truth must lie within the bound on all eight. [By its author's figures](../position/partners-in-three-dimensions.md), the original fault gives 112 m and fails |
| `support/expected_failure.h` | A promise that comes to hold no longer fails its test. Nor does a test that has ceased to reach its bug, unless it asserts that it does | `./test` prints `MENDED`. A failure for another reason still fails |

## As strict, or stricter

| File | Verdict |
|---|---|
| `open_twin_test.cpp`, `UnheardTwins` | It compares every second that it did, and also those that err by over 250 m: 17 for 1, by its author's count. Its check that some fix is misled is easier to meet, since the error need no longer pass the sound bound. The purpose is the comparison, and that is stricter |
| `cluster_test.cpp`, `beacon_crowd.cpp`, `pull_in_test.cpp` | Moved text, a setting with the old default, and a new interface. The same assertions |
| `tests/deadlines.txt` | Only new tests are named |
| `correlator_test.cpp` | The transform's test moved to `kernels/float_cases.cpp`, which compares it with a plain one |
| `own_signal_test.cpp` | One place became a list. The same assertions, and two more tests |
| `fuzz/link_fuzz.cpp` | An unsealed datagram passes only if it is exactly this device's pip, and it counts against the budget |
| `check/rules/provenance.cpp` | Stricter. An emptied machine excuses only its own devices |
| `check/describe.cpp`, `check/riders.cpp` | More figures, and the same counts |
| `world/scenario.h` | New settings, whose defaults give the old world |

## The world, the link and the costs

| Change | Verdict |
|---|---|
| `world/jump.cpp` | It differs only if another `liar` or `repeater` begins or ends under 20 ms before the move. Then it can take cover away or add it, and both are tested. The contract excludes the place of "an instant", and 20 ms is this code's reading of that |
| `world/meetings.cpp` | No neighbour is lost: a ride never turns back, and the margins for walks, floors and links are the old ones. Fewer venues excuse a claim by a clock's step, which is stricter. A simulated member list can be shorter |
| The relay's and the mesh's sleep | Never kinder. Nothing arrives early, sending keeps the kernel's stamp, and budgets go by the drawn arrival. Less of the machine goes to the relay, so a part of any gain in devices a core is the simulator's |
| Counted costs | None was lowered, though the kernels are faster. One was added |
| `scenarios/`, `tools/safeguards.toml` | One new scenario, and no other change |

The sleep can be harsher than its comments say. Two relays wait up to 20 ms each and two meshes 16 ms each, against a least delay of 50 ms. So the first message after a quiet spell can be 22 ms late.
`datagrams_late` is counted at the mesh, and misses the last relay's wait. This is from reading, and was not measured.

## Changes to the product

No way was found to speak as another member. One bound covers less than it did, and has the last section.

| Commit | What was checked | What remains |
|---|---|---|
| 1b2baf73, tags | A tag covers the message key, the head and all that precedes the tags, with their section's length. Its key is for one pair and one direction. The checks for replays follow as before | Whoever has a listener's secret key can now forge multicasts to that listener, as it could unicasts. One multicast that fails its signature turns off the listener's tags for 4,096 messages, which costs only CPU |
| 6ee19d72, Crypto++ | libsodium vets each key first, and an unreduced scalar is refused. Neither library's source was read | They do not take quite the same signatures, as the commit says they do. libsodium refuses a nonce's point of small order, which only the key's holder can sign with. The header is right about that |
| 3e1bfa8b, errors beside a ride | The risk is the old one. The rule was integrated numerically for Gaussian errors, six shapes of ellipse, risks from 0.3 to 10⁻⁶ and reaches from 0.1 to 94 deviations. It spends at most 0.98 of the risk | With an estimated variance it was not integrated. The ionosphere's weight depends on the same residuals as the quantile |
| 817af418, the own speed | The limit adds the envelope's speed to that at which the fix is carried forward. Others' rides keep the full speed until their signal | |
| afb3ac5d, rounds in a tunnel | It changes when ranges are asked for, and no term of a bound | |
| af3e2cbc, a peer's stamps | It drops guesses only when a stamp has come | For a second the date rests on one stamp, as it does for a new peer |
| bf438216, c051721c, the test for a repeater | Each clears fewer peers | A grid without a signal no longer counts as a stray either |
| d8f75a89, the own sky position | It adds a term to the sound bound | |

## A bound that covers less

`PassingTrain` keeps its limits, and passes by [474cc83d](../position/a-left-crowd-counted-twice.md). Under a former crowd's credit, peers near a possible antenna no longer count as wrong, unless they and a fifth of those heard outnumber that crowd's fifth.

The test needed that for one to three peers, but the rule goes further. With 11 heard and a former fifth of 11, nine peers near one antenna count as two wrong.
`count_unproven` says that such a majority may be wrong by any amount. Only the credit's test of the pool's track then guards the fix, and that is not at the fix's risk.

This is from reading, and no violation is known. Its author's runs had knots of three to five, and no test was added. Passing over only a minority would keep the old cover for the rest. That was not tried.
