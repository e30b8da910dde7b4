canopy_library(coherent canopy_hal)
