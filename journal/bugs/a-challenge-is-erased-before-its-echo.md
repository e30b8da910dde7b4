# A restarted device stays without peers, because a challenge is erased before its echo

**Seen.** Two hand-started daemons with `--peers`. One ran with a clock that was 30 s or an hour fast, and was restarted on the right one. In 13 of 14 trials neither
took a message from the other, and after 10 s both reported `peers_silent`. One of those recovered after about 40 s, and the others not within their 8 to 45 s. The release before did the same. With a clock that had been
right or slow, the link was back at once. The front ends were silent, so both devices sent one greeting a second at a fixed phase.

**Wrong guess.** It first showed in a test of a key roll that the fast clock had already passed, and looked like a fault of the generations. It also happened without a roll.

**Cause.** The new session's stamps lie before those that the peer has seen, so only an echo can admit it. A trace of both ends showed that the peer sent its challenge once a second,
and 0.13 to 0.35 s later a greeting without one. `Greeter::hear` kept the challenge of the *last* datagram, so that greeting erased it before the device's own turn to send. Both cycles are
a second long, so the order held for as long as their phases did.

**Fix.** A challenge stands until it has been echoed, or another replaces it. Repeating it in every datagram would also do, but costs bytes for each peer whose old datagrams are replayed.
The three trials that were run again all had the link back within 4 s.

**Test.** `LinkGuard.AChallengeIsEchoedThoughADatagramWithoutOneFollowsIt` fails without the fix. It also holds that an echo is not repeated once it is no longer asked for.
