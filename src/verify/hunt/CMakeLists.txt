canopy_library(hunt canopy_sweep canopy_world)
