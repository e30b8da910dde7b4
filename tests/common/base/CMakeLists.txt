canopy_test(base canopy_base)
