canopy_library(link canopy_hal PkgConfig::sodium)
