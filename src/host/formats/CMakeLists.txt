canopy_library(formats canopy_hal)
