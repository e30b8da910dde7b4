canopy_library(relative_nav canopy_base canopy_hal hwy::hwy)
