canopy_library(store canopy_base canopy_hal canopy_os ZLIB::ZLIB PkgConfig::sodium Threads::Threads)
