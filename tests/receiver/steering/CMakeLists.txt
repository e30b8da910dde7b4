canopy_test(steering canopy_steering)
