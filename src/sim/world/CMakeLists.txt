canopy_library(world canopy_hal nlohmann_json::nlohmann_json PkgConfig::toml)
