canopy_library(records canopy_hal canopy_store fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium simdjson::simdjson)
