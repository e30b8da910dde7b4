# Expired GPS records blinded the search

**Found by:** the tester `device`, a model.

**How it showed:** A file had fresh records of Galileo and BeiDou, and expired ones of GPS. The daemon gave no line in 50 s, and
blamed the antenna.

**Cause:** Steering counted a system as present if it had any record, valid or not. It then ran the GPS search on an empty sky,
and never the search for pilots.

**Fix:** Each epoch takes the systems from the records that are valid then. GPS counts only with four satellites, since fewer
would block the other search in the same way.

**Test:** `Navigation.ExpiredRecordsOfGpsDoNotHideTheOtherSystems`.

**Cost:** One more pass over the records in each epoch. Up to three GPS satellites go unused while they are all that GPS has.
