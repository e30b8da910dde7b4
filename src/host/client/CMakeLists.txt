canopy_library(client canopy_base canopy_gnss canopy_hal canopy_os simdjson::simdjson)
