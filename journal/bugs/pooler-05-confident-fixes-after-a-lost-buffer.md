# Without BeiDou, the fixes just after a lost buffer are too confident

**Found by** the tester `pooler`, a model. It is still open.

**How it shows.** After a live radio loses 64 or 128 ms, two or three fixes are 22 to 100 m off, within their bounds, at a confidence of up to 0.8.

**Cause.** A loss and a stall look alike at first, so the arrival clock reports a loss only after 2 to 4 s of lasting delay. Until then the device takes its time to be right.

**Fix.** None, and none was tried in code. The front end could put the time in doubt once the delay has stood for 0.3 s. That would cost GPS alone up to 6 s of fixes at each
stall of a busy host, so the doubt should end by itself when the backlog drains. The device has no such doubt that can be taken back.

**Test.** `ArrivalClock.OpenALostBufferIsReportedBeforeTheNextFix`, an expected failure.
