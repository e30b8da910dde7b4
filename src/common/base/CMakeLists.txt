canopy_library(base Eigen3::Eigen fmt::fmt)
if(CANOPY_TESTS)
  target_compile_definitions(canopy_base INTERFACE $<BUILD_INTERFACE:CANOPY_CHECK_INVARIANTS>)
endif()
