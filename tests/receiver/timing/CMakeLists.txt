canopy_test(timing canopy_timing)
