canopy_library(run canopy_base canopy_bulletin canopy_client canopy_correlation canopy_frontend canopy_hal canopy_link
               canopy_os canopy_records canopy_relative_nav canopy_sharing canopy_world)
