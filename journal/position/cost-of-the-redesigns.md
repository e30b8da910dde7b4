# What the redesigns of the repeater's test, the census and the storm cost together

Good fixes at b367a66 and at 3001e944, over two skies that no design was tried on. Only 25 s of each run count, so these are not the scenarios' rates at full length. Each change's own cost is in its entry:
[the repeater](repeater-test.md), [silence](silence-is-no-evidence.md) and [storms](steep-storms.md).

```sh
canopy plan scenarios/NAME.toml --set duration_s=55 --skies 2 --first-sky 9401 --signal correlator --no-solo
```

| Scenario | Before, % | After, % |
|---|---|---|
| `station` | 99.9 | 99.9 |
| `deep` | 99.8 | 99.7 |
| `abyss` | 2.4 | 0.8 |
| `places/concrete` | 16.2 | 3.4 |
| `neighbours/library-worn-flash` | 97.2 | 94.8 |
| `neighbours/market-and-cafe` | 96.1 | 95.3 |
| `neighbours/narrow-stairwell` | 96.0 | 96.3 |
| `neighbours/two-decks-slow-mesh` | 99.7 | 99.7 |
| `radios/corridor` | 48.6 | 25.8 |

These two skies are poor ones for `abyss` and `concrete`, whose bounds lie near the 75 m of a good fix. Counting a strong minority near an antenna on top of the fifth was not measured by itself.
