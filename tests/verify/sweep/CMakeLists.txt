canopy_test(sweep canopy_sweep)
