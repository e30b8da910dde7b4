canopy_library(link canopy_base canopy_gnss canopy_hal PkgConfig::cryptopp PkgConfig::sodium)
