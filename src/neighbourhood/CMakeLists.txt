canopy_library(neighbourhood canopy_hal hwy::hwy)
