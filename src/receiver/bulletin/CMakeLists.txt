canopy_library(bulletin canopy_base canopy_gnss canopy_hal canopy_link PkgConfig::sodium)
