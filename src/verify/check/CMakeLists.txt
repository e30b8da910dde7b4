canopy_library(check canopy_claims canopy_records canopy_world canopy_hal canopy_os canopy_store fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium
               PkgConfig::geographic ZLIB::ZLIB simdjson::simdjson Threads::Threads)
