canopy_library(gnss canopy_base canopy_os PkgConfig::geographic ZLIB::ZLIB)
