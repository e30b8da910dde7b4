canopy_library(generator canopy_world canopy_hal canopy_gnss hwy::hwy fmt::fmt)
