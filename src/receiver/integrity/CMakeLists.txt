canopy_library(integrity canopy_base canopy_gnss canopy_hal canopy_link hwy::hwy)
