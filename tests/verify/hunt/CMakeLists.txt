canopy_test(hunt canopy_hunt)
