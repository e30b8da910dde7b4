"""A second check of Canopy's promises, which shares no code with `canopy check`."""
