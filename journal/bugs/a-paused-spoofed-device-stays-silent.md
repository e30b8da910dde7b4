# A paused, spoofed device was said to stay silent

**Found by:** an earlier list of leads, which gave no script.

**What was tried:** In 28 virtual runs, a device was paused for 4 to 20 s, and came under a liar or a repeater of 300 m to 4 km meanwhile. It had 0, 3 or 12 peers, with and without timestamps and beacons.
In one run of 14 real daemons on samples, four were paused for 10 or 20 s and moved by 600 or 1,500 m.

**Result:** It did not repeat. Each device gave a line of its own within two seconds of its return. Some refused fixes for 20 s or more as `bound_too_wide`, as they do after a leap. Nothing was changed.
