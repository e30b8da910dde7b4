canopy_library(gnss canopy_base PkgConfig::geographic ZLIB::ZLIB)
