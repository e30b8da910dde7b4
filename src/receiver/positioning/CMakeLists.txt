canopy_library(positioning canopy_base canopy_bulletin canopy_correlation canopy_fusion canopy_gnss canopy_hal canopy_integrity
               canopy_relative_nav canopy_sharing hwy::hwy)
