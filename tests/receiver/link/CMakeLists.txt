canopy_test(link canopy_link)
