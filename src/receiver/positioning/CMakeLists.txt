canopy_library(positioning canopy_base canopy_correlation canopy_fusion canopy_hal canopy_integrity
               canopy_relative_nav canopy_sharing)
