canopy_library(pool canopy_simulation canopy_standalone PkgConfig::toml)
