# Each kernel with a plain version, for the tests and for dsp_bench.
file(GLOB cases CONFIGURE_DEPENDS kernels/*.cpp)
add_library(dsp_kernel_cases STATIC ${cases})
target_link_libraries(dsp_kernel_cases PUBLIC canopy_dsp)
canopy_test(dsp canopy_dsp dsp_kernel_cases)
