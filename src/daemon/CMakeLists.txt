canopy_library(daemon canopy_hal canopy_os PkgConfig::sodium)
