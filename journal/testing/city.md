# The connected city on many machines

## The question for many machines

One machine shows that a share of `scenarios/city.toml` [does not grow with the city](../system/placing-a-connected-city.md). It has no tunnels, no power to lose, and no machine of just two cores.
So: **at 20 devices a core, what do a city's machines give before, during and after five kinds of fault, and does every step of the run on 1,000 machines fit its time and its 64 kB of records?**
The smallest cluster that answers it has 40 machines of two cores: two districts, so that trains cross between teams.
