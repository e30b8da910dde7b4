# Each kernel with a plain version, for the tests and for dsp_bench.
file(GLOB cases CONFIGURE_DEPENDS kernels/*.cpp)
add_library(dsp_kernel_cases STATIC ${cases})
target_link_libraries(dsp_kernel_cases PUBLIC canopy_dsp)
canopy_test(dsp canopy_dsp dsp_kernel_cases)
# The library leaves the lanes' kernels without sanitizers. The tests link this copy in their place, whose loops are
# rolled up and checked.
if(CANOPY_INSTRUMENT)
  set(lanes ${PROJECT_SOURCE_DIR}/src/receiver/dsp/kernels/lane_kernels.cpp)
  target_sources(dsp_test PRIVATE ${lanes})
  canopy_kernels(${lanes})
  set_property(SOURCE ${lanes} APPEND PROPERTY COMPILE_DEFINITIONS CANOPY_ROLLED_LANES)
endif()
