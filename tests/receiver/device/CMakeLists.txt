canopy_test(device canopy_device canopy_sweep)
