canopy_library(hal canopy_base canopy_gnss)
