canopy_library(os canopy_base)
