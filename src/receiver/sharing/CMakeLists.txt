canopy_library(sharing canopy_acquisition canopy_base canopy_correlation canopy_fusion canopy_gnss canopy_hal
               canopy_link PkgConfig::sodium)
