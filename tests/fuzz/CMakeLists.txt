# One line for each parser of outside input.
canopy_fuzzer(scenario canopy_world)
canopy_fuzzer(rinex canopy_gnss)
canopy_fuzzer(link canopy_link)
canopy_fuzzer(records canopy_check)
canopy_fuzzer(grid canopy_device)
canopy_fuzzer(mesh canopy_realtime)
canopy_fuzzer(recording canopy_recording)
