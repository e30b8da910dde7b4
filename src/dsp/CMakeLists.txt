canopy_library(dsp canopy_hal hwy::hwy)
