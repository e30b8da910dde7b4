canopy_library(survey canopy_base canopy_correlation canopy_dsp canopy_gnss canopy_hal canopy_recording
               nlohmann_json::nlohmann_json Threads::Threads)
