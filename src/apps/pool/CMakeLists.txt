canopy_library(pool canopy_base canopy_client
               canopy_device canopy_dsp canopy_frontend canopy_fusion canopy_gnss canopy_hal
               canopy_os canopy_reckoning canopy_recording canopy_records canopy_relative_nav canopy_run canopy_sharing canopy_simulation
               canopy_snapshot canopy_standalone canopy_store canopy_toml_text)
