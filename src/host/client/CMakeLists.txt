canopy_library(client canopy_hal canopy_os simdjson::simdjson)
