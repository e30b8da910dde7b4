canopy_library(correlation canopy_base canopy_gnss canopy_hal hwy::hwy)
# The kernels need 128-bit vectors, so the last resort is Highway's emulation of them, not its one-lane target.
target_compile_definitions(canopy_correlation PRIVATE HWY_BROKEN_EMU128=0)
canopy_kernels(lag_kernels.cpp)
