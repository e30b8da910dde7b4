canopy_test(gnss canopy_gnss)
