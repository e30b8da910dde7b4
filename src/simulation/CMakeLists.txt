canopy_library(simulation canopy_run canopy_device canopy_dsp canopy_generator Threads::Threads)
