canopy_test(fusion canopy_fusion)
