canopy_library(plan canopy_check canopy_hal canopy_realtime canopy_run canopy_simulation canopy_sweep
               canopy_world)
