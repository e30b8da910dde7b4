# The operator's tools: what held

The tester `steward`, a model, kept this record at fb41720f, with scripts of its own. Its finds are in `bugs/`.

| Trial | Count | Result |
|---|---|---|
| `deb.py`: both packages in a private overlay, from b367a66 and from ef1c6463. An upgrade in place, `migrate`, a roll, a restored key folder with `reconcile`, and a restored data folder | 2 runs of 5 daemons, 841 fixes | None outside its horizontal bound, no grid lost from a log, none of the revoked device used. b367a66 did not pool before its upgrade, since my driver needs tokens |
| `apt-get upgrade` from ef1c6463 | 1 | It upgrades, though both packages say 0.3.0 |
| `metro.py`: 12 receivers, 3 guests, a roof, 300 venues and 1,800 anchors, with kills, pauses, cuts, restored and erased folders, replays, a roll, and a revoked device and signer. Seed 1 is a mixed fleet upgraded one by one, 2 has unicast at 60 kbit/s, and 3 has 52,000 ids | 3 runs, 68 faults and upgrades, 6,012 fixes | No broken bound, order, deadline or edition. Seed 2 peaked at 47 kbit/s, and its guests had no fix. Seed 3's two flagged lines are my checker's: it read the logs before the last epoch |
| `hist.py`, `hist2.py`: random key histories on 4 running daemons, judged by accepted datagrams and a relayed bulletin, on noise and so not by fixes | 104 | 101 held. Two gave find 03, and one 06 |
| `key_histories.py`, from b367a66 and from ef1c6463 | 102; 295 | 97 and 273 held. 17 said "lacks the keys in force", 2 led to find 10, and 8 were not examined |
| `conc.py`: concurrent key and bulletin commands | 550 | No failure, and no lost id or revocation |
| Kills at renames and syncs, then the same command | About 190 | Only find 04. Its `certify` rows are my slip, and tested nothing |
| `variants` of venues, a device's key, `operator.key` and RINEX | 81 | No misreading or crash. The config's 25 prove nothing, since its reference failed |
| Going back to ef1c6463 on a new data folder | 1 | It runs, and passes over 7,855 "damaged" bytes of the log |

## Leads

- Not examined: `key_histories.py` seeds 71018, 71021, 71024, 71047, 71057, 71082, 71226 and 71257 from ef1c6463. Seeds 71071, and 70051 from b367a66, leave an up-to-date device without the keys in force.
- In find 06 the two sound devices also pooled in only 12 to 21 of 27 fixes.
- In metro seeds 2 and 3 nearly all devices ended with `all_clear` 0 beside a roof with no problem. It lacked Galileo, so its statements may be too vague.
- A `--solo` device under a liar refuses, but after an orderly restart on its own folder is 600 m off with a bound of 70 m, in all three releases. It was alone, so outside the envelope. The README's row names only a spoofing "in a tunnel or while switched off", so try it in a crowd, under clause (b).
- By reading: a roof takes a list of a lower term. Under the unit it cannot write `KEY.earlier`.
- Not tried: the unit under a real systemd, which needs the machine's cgroups. 300 venues among 60 daemons at 300 kbit/s overloaded my cores.

## Again, after those finds were mended

The model that mended them ran these.

| Trial | Count | Result |
|---|---|---|
| Random key histories on new seeds: 700 from ef1c6463 and 300 from b367a66, of which a third begin on this release | 1,000 | 987 held at once, and the 13 others are below. In over 110, a device was behind and started early |
| Three real daemons by multicast at the end of a history, half of them histories with such a device | 20 | Each device had 6 to 11 fixes of all three in 14 s |
| `metro.py`, seed 11: 12 receivers, 3 guests, a roof, 300 venues and 1,800 anchors, with a new operator's key, and a revoked device and signer | 23 faults, 2,319 fixes | No broken bound, order, deadline or edition. The worst error was 0.20 of its bound. A 24th fault, a cut of the roof, failed in the script |
| The reproducers of equipment, keys and files, each with its control | 30 | See below |

The script now does what a message asks: it gives `reconcile` records where it asks for them, and reconciles once after a restore that an earlier release made without that command. A device that only starts early is no failure.
Ten of the 13 odd seeds were such restores, and nine then held. In 93149 a second device rightly asks for the same. Three were failures of `faketime`, or held when run again.
An earlier 632 histories found [one true fault](../bugs/steward-10-second-restore-starts-a-cancelled-generation.md).

Three reproducers no longer fit, and pass when adapted. `equipment/10` must reserve its anchors' ids, and a renewal then costs a device 8 kB. The controls of `inputs/02` and `09` have the standard atmosphere indoors, and must state `temperature_c`.

No device in `metro.py` ended on an all-clear, though the roof signed them. Its two systems [gave too vague a statement](../bugs/roof-with-two-systems-signs-in-vain.md).
