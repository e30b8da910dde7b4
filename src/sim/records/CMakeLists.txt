canopy_library(records canopy_base canopy_hal fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium
               simdjson::simdjson)
