canopy_library(toml_text canopy_base PkgConfig::toml)
