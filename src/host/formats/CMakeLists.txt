canopy_library(formats canopy_client)
