canopy_library(generator canopy_base canopy_gnss canopy_hal canopy_world hwy::hwy fmt::fmt)
canopy_kernels(mix_kernels.cpp noise.cpp)
