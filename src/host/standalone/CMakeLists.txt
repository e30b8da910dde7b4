canopy_library(standalone canopy_base canopy_frontend canopy_gnss canopy_hal canopy_integrity canopy_os
               canopy_reckoning canopy_recording nlohmann_json::nlohmann_json simdjson::simdjson Threads::Threads ${CMAKE_DL_LIBS})
