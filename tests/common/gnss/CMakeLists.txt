canopy_test(gnss canopy_gnss ${CMAKE_DL_LIBS})
