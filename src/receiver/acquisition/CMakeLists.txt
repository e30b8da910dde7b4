canopy_library(acquisition canopy_correlation canopy_fusion canopy_gnss canopy_hal canopy_relative_nav hwy::hwy)
# The kernels need 128-bit vectors, so the last resort is Highway's emulation of them, not its one-lane target.
target_compile_definitions(canopy_acquisition PRIVATE HWY_BROKEN_EMU128=0)
canopy_kernels(score_kernels.cpp)
