canopy_library(frontend canopy_base canopy_hal canopy_os)
