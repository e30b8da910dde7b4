# Where the time goes

## The question for many machines

One machine cannot show what a machine of two cores loses to its network, its kernel and its own queue of answers. So: **at 2a8cfd6a, where does a team of
two-core machines spend its time on the metro's lines, at the knee and at the brief's 20 devices a core, and who is last?** The smallest cluster that answers it is one team of 32.
