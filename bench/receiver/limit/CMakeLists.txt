file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(limit_bench ${sources})
target_link_libraries(limit_bench PRIVATE canopy_sweep CLI11::CLI11)
