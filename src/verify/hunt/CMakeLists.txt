canopy_library(hunt canopy_sweep)
