canopy_library(relative_nav canopy_hal hwy::hwy)
