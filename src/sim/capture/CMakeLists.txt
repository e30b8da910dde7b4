canopy_library(capture canopy_generator canopy_gnss canopy_hal canopy_os canopy_records canopy_run
               canopy_standalone canopy_world)
