canopy_test(run canopy_run)
