canopy_library(integrity canopy_gnss)
