canopy_library(standalone canopy_frontend canopy_recording simdjson::simdjson Threads::Threads)
