canopy_library(generator canopy_base canopy_gnss canopy_hal canopy_world hwy::hwy fmt::fmt)
# Transposing needs 128-bit vectors, so the last resort is Highway's emulation of them, not its one-lane target.
set_source_files_properties(sparse_kernels.cpp PROPERTIES COMPILE_DEFINITIONS HWY_BROKEN_EMU128=0)
canopy_kernels(mix_kernels.cpp sparse_kernels.cpp noise.cpp correlator/field_kernels.cpp)
set_property(SOURCE correlator/field_kernels.cpp APPEND PROPERTY COMPILE_OPTIONS -ffp-contract=off)
