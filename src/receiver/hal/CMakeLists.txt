canopy_library(hal canopy_gnss)
