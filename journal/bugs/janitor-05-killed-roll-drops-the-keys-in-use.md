# A killed `roll`, run again after its time, dropped the keys in use

**Found by:** the tester `janitor`, a model.

**How it showed:** The second list had two generations that no device had, and split the network.

**Cause:** The roll that nobody had been told of was taken for the one in force.

**Fix:** If the list is the one that ordered a roll, that roll has started, and the time asked for is no later, the command only names its files again.

**Test:** `Keys.ARollThatIsRunAgainAfterItsTimeKeepsTheKeysThatDevicesHave`.

**Cost:** None. A rerun with a later time is a second roll, since the folder cannot know what was handed out.

**What failed:** Refusing any roll within ten minutes of the last would hold up the answer to a theft.
