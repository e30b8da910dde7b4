# A device spent all its ranging on one peer with a thin link

**Found by:** [the hunt](../testing/hunt-of-five-million-fixes.md). Half of eighteen budgets fell from 300 to 37 kbit/s, and two links then carried up to 40.4.

**Cause:** we printed all that reached those two devices. Their messages kept to the grants. But each had set aside two ranging exchanges a second, and was asked nine times: seven or eight of those by one partner on a wide link.
By unicast every peer offers a share of the exchanges that it can answer. A device asked for the sum of the shares, and nothing held it to any one of them. A radio with two sessions spends the sum on one or two partners.
Among equals that evens out, which is why it went unseen.

Sessions are not needed. With a ranging reach of 25 m in their place, one of three seeds broke the budget too, because most turns go to the peers that answer.

| Option | Verdict |
|---|---|
| Hold every peer to its share | Rejected on paper. Among 70 peers a partner could be asked once in nine seconds, and sessions would be useless. |
| A radio with sessions divides its offer by those, and not by its links | It needs no new bytes, but leaves the short reach. |
| Tell a thin peer by its share | A full thin link has few peers, so its share is as large as a wide link's. |
| The thin device makes room for what reports show | Refused and lost exchanges are in no report, and a grant takes five seconds to lapse. |
| **A thin device states its whole rate** | Taken. |

**Fix:** a device that can answer five exchanges a second or fewer says so in a section of two bytes, in every third unicast. A peer with over half as many again asks it for at most twice its share, which the budget's margin pays for.
The turns that it may not use go to other peers. Equals are not held back, and a link of 169 kbit/s or more sends nothing new. Multicast always stated the whole rate.

**Tests:** `budget_falls_for_some_of_a_group` and `near_peers_have_thin_links` under `regressions/link`, and `RangingLimit`.
