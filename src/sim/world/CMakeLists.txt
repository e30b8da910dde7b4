canopy_library(world canopy_base canopy_gnss canopy_hal nlohmann_json::nlohmann_json PkgConfig::toml)
