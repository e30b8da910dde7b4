canopy_library(frontend canopy_hal canopy_os)
