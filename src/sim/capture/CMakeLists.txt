canopy_library(capture canopy_generator canopy_gnss canopy_hal canopy_os canopy_records
               canopy_standalone canopy_truth canopy_world)
