canopy_library(device canopy_base canopy_bulletin canopy_correlation canopy_fusion canopy_gnss canopy_hal
               canopy_integrity canopy_link canopy_positioning canopy_relative_nav canopy_sharing canopy_steering canopy_timing)
