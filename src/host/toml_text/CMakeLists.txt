canopy_library(toml_text canopy_base canopy_gnss PkgConfig::toml)
