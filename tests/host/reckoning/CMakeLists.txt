canopy_test(reckoning canopy_reckoning ZLIB::ZLIB)
