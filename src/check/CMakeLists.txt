canopy_library(check canopy_hal fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium
               PkgConfig::geographic ZLIB::ZLIB)
