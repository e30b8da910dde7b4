canopy_library(simulation canopy_base canopy_bulletin canopy_claims canopy_client canopy_device canopy_dsp canopy_frontend
               canopy_generator canopy_hal canopy_run canopy_store canopy_surveyed canopy_truth canopy_world
               Threads::Threads)
