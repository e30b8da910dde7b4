canopy_library(check canopy_base canopy_claims canopy_gnss canopy_hal canopy_os canopy_records
               canopy_store canopy_truth canopy_world fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium PkgConfig::geographic
               ZLIB::ZLIB simdjson::simdjson Threads::Threads)
