canopy_test(world canopy_world)
