canopy_library(claims canopy_hal canopy_os nlohmann_json::nlohmann_json)
