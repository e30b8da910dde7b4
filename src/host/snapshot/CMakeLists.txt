canopy_library(snapshot canopy_acquisition canopy_base canopy_correlation canopy_dsp canopy_fusion
               canopy_gnss canopy_hal canopy_integrity canopy_os canopy_recording)
