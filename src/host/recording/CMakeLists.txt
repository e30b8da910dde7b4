canopy_library(recording canopy_base canopy_dsp canopy_gnss canopy_hal canopy_os CLI11::CLI11
               nlohmann_json::nlohmann_json PkgConfig::sodium)
