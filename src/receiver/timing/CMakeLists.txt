canopy_library(timing canopy_acquisition canopy_base canopy_correlation canopy_gnss canopy_hal
               canopy_integrity canopy_relative_nav)
