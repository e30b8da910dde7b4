# One line for each parser of outside input.
canopy_fuzzer(scenario canopy_world)
